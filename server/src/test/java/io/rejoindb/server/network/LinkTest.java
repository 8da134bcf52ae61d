package io.rejoindb.server.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.rejoindb.consensus.codec.PeerProtocol;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.transport.ProcessInfo;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LinkTest {
  @ParameterizedTest
  @CsvSource({"V1, false", "V2, true"})
  void sendsAPongOnlyToAPeerThatHasThatFrame(PeerProtocol protocol, boolean isExpected) {
    var remote =
        new ProcessInfo(new MemberName("t-0-1"), UUID.randomUUID(), new Address("127.0.0.1", 7000));
    EmbeddedChannel channel = new EmbeddedChannel();

    new Link(remote, protocol, () -> new Frame.CoreList(1, List.of()))
        .sendFrame(channel, new Frame.Pong());

    assertThat(channel.finishAndReleaseAll()).isEqualTo(isExpected);
  }
}
