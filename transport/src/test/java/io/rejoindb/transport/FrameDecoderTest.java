package io.rejoindb.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.TooLongFrameException;
import org.junit.jupiter.api.Test;

class FrameDecoderTest {
  @Test
  void decodesTheSameFramesHoweverTheStreamIsSplit() {
    // The content of the first frame is a valid frame itself.
    byte[] stream = ByteBufUtil.decodeHexDump("0000000500000001aa0000000000000001bb");
    for (int start = 0; start <= stream.length; start++) {
      for (int end = start; end <= stream.length; end++) {
        EmbeddedChannel channel = new EmbeddedChannel(new FrameDecoder());

        channel.writeInbound(
            Unpooled.copiedBuffer(stream, 0, start),
            Unpooled.copiedBuffer(stream, start, end - start),
            Unpooled.copiedBuffer(stream, end, stream.length - end));

        assertThat(channel.inboundMessages())
            .map(frame -> ByteBufUtil.hexDump((ByteBuf) frame))
            .containsExactly("00000001aa", "", "bb");
        channel.finishAndReleaseAll();
      }
    }
  }

  @Test
  void rejectsATooLongFrameThatArrivesInOneRead() {
    int length = FrameDecoder.MAX_HANDSHAKE_FRAME_LENGTH + 1;
    EmbeddedChannel channel = new EmbeddedChannel(new FrameDecoder());

    assertThatThrownBy(
            () -> channel.writeInbound(Unpooled.buffer().writeInt(length).writeZero(length)))
        .isInstanceOf(TooLongFrameException.class);
    assertThat(channel.isOpen()).isFalse();
  }
}
