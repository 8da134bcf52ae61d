package io.rejoindb.server.volume;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.FixedLengthFrameDecoder;
import io.rejoindb.consensus.codec.Decoder;
import io.rejoindb.transfer.FrameConnection;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class FrameConnectionTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  @Test
  void aFrameMayTakeLongerThanTheTimeoutWhileItsBytesArrive() throws Exception {
    EmbeddedChannel channel = new EmbeddedChannel(new FixedLengthFrameDecoder(Long.BYTES));
    FrameConnection connection = FrameConnection.attach(channel);
    FutureTask<Long> frame = new FutureTask<>(() -> connection.receive(Decoder::readLong, TIMEOUT));
    Thread.ofPlatform().start(frame);

    for (int index = 0; index < Long.BYTES; index++) {
      Thread.sleep(TIMEOUT.dividedBy(Long.BYTES - 1));
      channel.writeInbound(Unpooled.wrappedBuffer(new byte[] {-1}));
    }

    assertThat(frame.get()).isEqualTo(-1);
  }
}
