package io.rejoindb.server.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.rejoindb.consensus.codec.MalformedDataException;
import io.rejoindb.consensus.codec.PeerProtocol;
import io.rejoindb.consensus.message.Envelope;
import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.GenerationId;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberAddress;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.model.ProcessId;
import io.rejoindb.consensus.model.Term;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class FrameCodecTest {
  static List<Frame> createFrames() {
    MemberName name = new MemberName("t-1-2");
    UUID id = new UUID(1, 2);
    HostedCore core = new HostedCore(5, new GroupId(1), new Peer(name, new ProcessId(id)));
    Envelope envelope = new Envelope(null, new GenerationId(id), new Term(3), new Message.Probe(4));
    return List.of(
        new Frame.CoreList(7, List.of(core, core)),
        new Frame.AddressList(List.of(new MemberAddress(name, new Address("::1", 65_000)))),
        new Frame.Ping(),
        new Frame.Pong(),
        new Frame.ClientPortRequest(),
        new Frame.ClientPortResult(true),
        new Frame.CoreMessage(1, 2, envelope));
  }

  @ParameterizedTest
  @MethodSource("createFrames")
  void decodesWhatItEncodes(Frame frame) {
    assertThat(FrameCodec.decode(Unpooled.wrappedBuffer(encodeFrame(frame)))).isEqualTo(frame);
  }

  @ParameterizedTest
  @MethodSource("createFrames")
  void decodesOrRejectsDamagedFrames(Frame frame) {
    byte[] intact = encodeFrame(frame);
    Random random = new Random(1);
    int rejectionCount = 0;
    for (int attempt = 0; attempt < 2000; attempt++) {
      byte[] damaged = Arrays.copyOf(intact, 1 + random.nextInt(intact.length + 4));
      damaged[random.nextInt(damaged.length)] = (byte) random.nextInt();

      Throwable failure = catchThrowable(() -> FrameCodec.decode(Unpooled.wrappedBuffer(damaged)));

      if (failure != null) {
        rejectionCount++;
        assertThat(failure)
            .isInstanceOfAny(
                IndexOutOfBoundsException.class,
                IllegalArgumentException.class,
                MalformedDataException.class);
      }
    }
    assertThat(rejectionCount).isPositive();
  }

  private static byte[] encodeFrame(Frame frame) {
    ByteBuf encoded = FrameCodec.encode(frame, PeerProtocol.LATEST, ByteBufAllocator.DEFAULT);
    assertThat(encoded.readInt()).isEqualTo(encoded.readableBytes());
    byte[] bytes = ByteBufUtil.getBytes(encoded);
    encoded.release();
    return bytes;
  }
}
