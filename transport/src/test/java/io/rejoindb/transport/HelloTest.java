package io.rejoindb.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.rejoindb.consensus.codec.PeerProtocol;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.ClusterId;
import io.rejoindb.consensus.model.MemberName;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class HelloTest {
  private final ByteBuf frame = Unpooled.buffer();
  private final int versionOffset;

  HelloTest() {
    UUID id = new UUID(1, 2);
    MemberName name = new MemberName("t-0-0");
    ProcessInfo sender = new ProcessInfo(name, id, new Address("127.0.0.1", 7000));
    new Hello(
            Purpose.CONSENSUS,
            new ClusterId(id),
            sender,
            name,
            id,
            PeerProtocol.LATEST,
            TestProcess.DIMENSIONS)
        .encode(frame);
    int dimensionsLength = Integer.BYTES + 2;
    versionOffset = frame.writerIndex() - dimensionsLength - Short.BYTES;
  }

  @Test
  void selectsLatestVersionForSameBuild() throws HandshakeException {
    assertThat(Hello.decode(frame).maxProtocol()).isEqualTo(PeerProtocol.LATEST);
  }

  @Test
  void rejectsVersionOneWhoseHelloEndsAtNonce() {
    assertRejectedWithUpgradeStep(frame.writerIndex(versionOffset));
  }

  @Test
  void rejectsVersionTwo() {
    assertRejectedWithUpgradeStep(frame.setShort(versionOffset, 2));
  }

  @Test
  void selectsVersionThreeForPreviousRelease() throws HandshakeException {
    assertThat(Hello.decode(frame.setShort(versionOffset, 3)).maxProtocol())
        .isEqualTo(PeerProtocol.V3);
  }

  private static void assertRejectedWithUpgradeStep(ByteBuf hello) {
    assertThatThrownBy(() -> Hello.decode(hello))
        .isInstanceOf(HandshakeException.class)
        .hasMessageContaining("finalize-upgrade");
  }

  @Test
  void selectsLatestVersionForLaterBuildWithMoreFields() throws HandshakeException {
    frame.setShort(versionOffset, 999).writeLong(7);
    assertThat(Hello.decode(frame).maxProtocol()).isEqualTo(PeerProtocol.LATEST);
  }

  @Test
  void rejectsVersionZero() {
    assertThatThrownBy(() -> Hello.decode(frame.setShort(versionOffset, 0)))
        .isInstanceOf(HandshakeException.class);
  }
}
