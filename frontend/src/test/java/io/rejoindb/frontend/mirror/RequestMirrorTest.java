package io.rejoindb.frontend.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.rejoindb.records.request.Request;
import io.rejoindb.transport.NettyTaskLoop;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class RequestMirrorTest {
  @Test
  void resumesAfterUnflushedRequestsMadeTheChannelUnwritable() {
    EmbeddedChannel channel = new EmbeddedChannel();
    long startNanos = new NettyTaskLoop(channel.eventLoop()).getNanos();
    RequestMirror mirror = new RequestMirror();
    mirror.recordServingStart(startNanos);
    mirror.startMirroring(channel, () -> false);
    Request request = Request.exec(List.of(), null);
    channel.write(Unpooled.wrappedBuffer(new byte[channel.config().getWriteBufferHighWaterMark()]));
    assertThat(channel.isWritable()).isFalse();

    assertThat(mirror.offerRequest(request, startNanos + TimeUnit.HOURS.toNanos(1))).isFalse();

    assertThat(channel.isWritable()).isTrue();
    channel.finishAndReleaseAll();
  }
}
