package io.rejoindb.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.rejoindb.config.Ports;
import java.net.InetAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SeveralRecordsTest {
  @Test
  void aNameLeadsToItsProcessAlthoughItsLastRecordRefuses() throws Exception {
    try (TestProcess process = TestProcess.start(TestProcess.Options.createDefault("t-0-0"))) {
      ProcessInfo self = process.getInfo();
      List<InetAddress> hosts =
          List.of(InetAddress.getByName(self.address().host()), InetAddress.ofLiteral("127.0.0.2"));
      CompletableFuture<Channel> result = new CompletableFuture<>();

      process
          .getTransport()
          .connectInOrder(
              new Handshake.Request(Purpose.CONSENSUS, self.name()),
              hosts,
              Ports.getPeerPort(self.address()),
              result);

      assertThat(result.handle((_, failure) -> failure).get())
          .matches(PeerTransport::isSameProcess);
    }
  }
}
