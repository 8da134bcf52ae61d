package io.rejoindb.frontend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.rejoindb.connection.RespSocket;
import io.rejoindb.connection.metrics.ConnectionCounter;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.port.ProposalCallback;
import io.rejoindb.consensus.port.StandbyHint;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class StandbyRoutingTest extends FrontendTestBase {
  private static final MemberName NAME = new MemberName("orders-0-1");
  private static final Address ADDRESS = new Address("127.0.0.1", 7777);

  @Test
  void redirectsAClientThatKnowsTheStandbyAsSoonAsServingEnds() throws IOException {
    startLeader();
    assertThat(client.call("RJ.STANDBY")).isEqualTo("nil");
    server.replica.standby = new StandbyHint(NAME, ADDRESS, false);
    assertThat(client.call("RJ.STANDBY")).isEqualTo("127.0.0.1:7777");

    server.replica.stopServing(ProposalCallback::onNotApplied);

    assertThat(client.callAll("RJ.STANDBY", "SET {b} 1"))
        .containsExactly("nil", "-MOVED 3300 127.0.0.1:7777");
    RespSocket stockClient = server.connect();
    stockClient.send("SET {b} 1");
    await().until(() -> server.getCount(ConnectionCounter.HOLDS) == 1);
    server.replica.startServing();
    assertThat(stockClient.receive()).isEqualTo("OK");
  }

  @Test
  void probesAnIdleConnectionWithinAMinute() throws IOException {
    startFollower();
    client.call("RJ.STANDBY");

    await()
        .until(
            () -> listKeepaliveSeconds(client.getServerPort()),
            seconds -> seconds.size() == 1 && seconds.getFirst() <= 60);
  }

  /** Returns the time to the next keepalive probe of each socket that is bound to {@code port}. */
  private static List<Long> listKeepaliveSeconds(int port) throws IOException {
    Path ipv6Table = Path.of("/proc/net/tcp6");
    String sockets =
        Files.readString(Path.of("/proc/net/tcp"))
            + (Files.exists(ipv6Table) ? Files.readString(ipv6Table) : "");
    return Pattern.compile(": \\w+:%04X \\S+ 01 \\S+ 02:(\\w+)".formatted(port))
        .matcher(sockets)
        .results()
        .map(match -> Long.parseLong(match.group(1), 16) / 100)
        .toList();
  }

  @Test
  void standbyHoldsSuchAClientsRequestBeforeItRedirectsBack() throws IOException {
    startFollower();
    server.replica.standby = new StandbyHint(NAME, ADDRESS, true);
    server.setLeader("orders-0-2");
    assertThat(client.call("GET {b}")).startsWith("-MOVED");
    assertThat(server.getCount(ConnectionCounter.HOLDS)).isZero();

    client.call("RJ.STANDBY");

    assertThat(client.call("GET {b}")).startsWith("-MOVED");
    assertThat(server.getCount(ConnectionCounter.HOLDS)).isOne();
  }
}
