package io.rejoindb.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.LengthFieldPrepender;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.MemberName;
import java.io.ByteArrayOutputStream;
import java.security.SecureRandom;
import java.util.List;
import java.util.UUID;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;

/** Runs the framing and the handshake over in-memory channels, with damaged input. */
class HandshakeFuzzTest {
  private static final int NO_DAMAGE = -1;

  private final End initiator =
      new End("b", new Handshake.Request(Purpose.GOSSIP, new MemberName("a")));
  private final End acceptor = new End("a", null);

  @Property(tries = 50, seed = "1")
  void succeedsHoweverTheStreamIsSplit(@ForAll @IntRange(min = 1, max = 200) int chunkLength) {
    End first = new End("b", new Handshake.Request(Purpose.IMAGE, new MemberName("a")));
    End second = new End("a", null);

    exchangeBytes(first, second, chunkLength, NO_DAMAGE);

    assertThat(first.isAuthenticated()).isTrue();
    assertThat(second.isAuthenticated()).isTrue();
  }

  @Example
  void failsIfAnyOneBitIsFlipped() {
    int byteCount = exchangeBytes(initiator, acceptor, 1000, NO_DAMAGE);
    for (int bitIndex = 0; bitIndex < byteCount * Byte.SIZE; bitIndex++) {
      End first = new End("b", new Handshake.Request(Purpose.GOSSIP, new MemberName("a")));
      End second = new End("a", null);

      exchangeBytes(first, second, 1000, bitIndex);

      assertThat(first.isAuthenticated()).as("bit %d", bitIndex).isFalse();
    }
  }

  @Example
  void rejectsAReplayedConnection() {
    exchangeBytes(initiator, acceptor, 1000, NO_DAMAGE);
    End secondAcceptor = new End("a", null);

    secondAcceptor.receiveBytes(initiator.sentBytes.toByteArray(), 1000);

    assertThat(acceptor.isAuthenticated()).isTrue();
    assertThat(secondAcceptor.isAuthenticated()).isFalse();
    assertThat(secondAcceptor.channel.isOpen()).isFalse();
  }

  @Property(tries = 500, seed = "2")
  void closesOnArbitraryFramesAndPassesNoneOn(
      @ForAll @Size(min = 1, max = 4) List<@Size(max = 120) byte[]> frames,
      @ForAll boolean withMagic) {
    End target = new End("a", null);
    ByteBuf stream = Unpooled.buffer();
    byte[] prefix = withMagic ? "RJDB\0\1".getBytes(UTF_8) : new byte[0];
    for (byte[] frame : frames) {
      stream.writeInt(prefix.length + frame.length).writeBytes(prefix).writeBytes(frame);
    }

    target.receiveBytes(ByteBufUtil.getBytes(stream), 1000);

    assertThat(target.isAuthenticated()).isFalse();
    assertThat(target.channel.isOpen()).isFalse();
    assertThat(target.channel.inboundMessages()).isEmpty();
  }

  /** Delivers all four frames, flipping one bit of them, and returns their total length. */
  private static int exchangeBytes(End first, End second, int chunkLength, int flippedBitIndex) {
    int byteCount = 0;
    for (End sender : List.of(first, second, first, second)) {
      byte[] bytes = sender.takeOutput();
      int byteIndex = Math.floorDiv(flippedBitIndex, Byte.SIZE) - byteCount;
      if (byteIndex >= 0 && byteIndex < bytes.length) {
        bytes[byteIndex] ^= (byte) (1 << (flippedBitIndex % Byte.SIZE));
      }
      byteCount += bytes.length;
      (sender.equals(first) ? second : first).receiveBytes(bytes, chunkLength);
    }
    return byteCount;
  }

  private static final class End {
    final Handshake handshake;
    final EmbeddedChannel channel;
    final ByteArrayOutputStream sentBytes = new ByteArrayOutputStream();

    End(String name, Handshake.Request request) {
      ProcessInfo self =
          new ProcessInfo(new MemberName(name), UUID.randomUUID(), new Address("127.0.0.1", 7000));
      Credentials credentials =
          new Credentials(
              TestProcess.CLUSTER,
              TestProcess.DIMENSIONS,
              self,
              () -> List.of(TestProcess.SECRET),
              new SecureRandom());
      handshake = new Handshake(credentials, TransportSecurity.PLAINTEXT, request);
      channel = new EmbeddedChannel(new FrameDecoder(), new LengthFieldPrepender(4), handshake);
    }

    boolean isAuthenticated() {
      return handshake.getCompletion().isDone()
          && !handshake.getCompletion().isCompletedExceptionally();
    }

    byte[] takeOutput() {
      ByteArrayOutputStream output = new ByteArrayOutputStream();
      for (ByteBuf part = channel.readOutbound(); part != null; part = channel.readOutbound()) {
        output.writeBytes(ByteBufUtil.getBytes(part));
        part.release();
      }
      sentBytes.writeBytes(output.toByteArray());
      return output.toByteArray();
    }

    void receiveBytes(byte[] bytes, int chunkLength) {
      for (int offset = 0; offset < bytes.length && channel.isOpen(); offset += chunkLength) {
        int length = Math.min(chunkLength, bytes.length - offset);
        channel.writeInbound(Unpooled.copiedBuffer(bytes, offset, length));
      }
    }
  }
}
