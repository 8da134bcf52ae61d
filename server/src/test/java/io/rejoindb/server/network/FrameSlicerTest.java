package io.rejoindb.server.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.Random;
import org.junit.jupiter.api.Test;

class FrameSlicerTest {
  private final EmbeddedChannel channel = new EmbeddedChannel();

  @Test
  void sendsALargeFrameInSlicesAndKeepsTheOrderOfAllBytes() {
    byte[] expected = new byte[3 << 20];
    new Random(1).nextBytes(expected);
    FrameSlicer.writeFrame(channel, Unpooled.wrappedBuffer(expected, 0, 10));
    FrameSlicer.writeFrame(channel, Unpooled.wrappedBuffer(expected, 10, expected.length - 20));
    FrameSlicer.writeFrame(channel, Unpooled.wrappedBuffer(expected, expected.length - 10, 10));
    assertThat(channel.isWritable()).isFalse();
    channel.flush();

    ByteBuf received = Unpooled.buffer();
    for (ByteBuf slice; (slice = channel.readOutbound()) != null; channel.runPendingTasks()) {
      assertThat(slice.readableBytes()).isLessThanOrEqualTo(FrameSlicer.SLICE_BYTES);
      received.writeBytes(slice);
      slice.release();
    }
    assertThat(ByteBufUtil.getBytes(received)).isEqualTo(expected);
    assertThat(channel.isWritable()).isTrue();
  }

  @Test
  void releasesTheFramesOfAClosedChannel() {
    ByteBuf frame = Unpooled.wrappedBuffer(new byte[1 << 20]);
    FrameSlicer.writeFrame(channel, frame);

    channel.close();

    assertThat(frame.refCnt()).isZero();
  }
}
