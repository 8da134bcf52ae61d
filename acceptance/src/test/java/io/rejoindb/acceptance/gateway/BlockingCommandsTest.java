package io.rejoindb.acceptance.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import io.rejoindb.acceptance.fixture.Cli;
import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.acceptance.fixture.Conditions;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.testbed.cluster.LocalCluster;
import io.rejoindb.testbed.cluster.ServerProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Blocked clients of a leader and of a gateway. The tag {@code b} starts in group 0. */
class BlockingCommandsTest {
  private static final GroupId GROUP = new GroupId(0);

  /** The command that blocks, the one that wakes it, and the reply. */
  private static final List<String> CASES =
      """
      BLPOP {b}none {b}l 0 | RPUSH {b}l 1 | [{b}l, 1]
      BRPOP {b}l 0 | RPUSH {b}l 2 | [{b}l, 2]
      BLMOVE {b}l {b}m LEFT LEFT 0 | RPUSH {b}l 3 | 3
      BRPOPLPUSH {b}l {b}n 0 | RENAME {b}m {b}l | 3
      BLMPOP 0 1 {b}l RIGHT COUNT 5 | RPUSH {b}l 4 5 | [{b}l, [5, 4]]
      BZPOPMIN {b}z 0 | ZADD {b}z 1 a | [{b}z, a, 1]
      BZPOPMAX {b}z 0 | ZADD {b}z 2 b | [{b}z, b, 2]
      BZMPOP 0 1 {b}z MIN | ZADD {b}z 3 c | [{b}z, [[c, 3]]]
      XREAD BLOCK 0 STREAMS {b}s $ | XADD {b}s 1 f v | [[{b}s, [[1-0, [f, v]]]]]
      XREADGROUP GROUP g c BLOCK 0 STREAMS {b}t > | XADD {b}t 2 f v | [[{b}t, [[2-0, [f, v]]]]]
      XREADGROUP GROUP g c BLOCK 0 STREAMS {b}t > | DEL {b}t | NOGROUP
      """
          .lines()
          .toList();

  @RegisterExtension final Clusters clusters = new Clusters();

  @Test
  void blockedClientsAreServedInOrderAndSurviveAStopAndAMove() throws Exception {
    LocalCluster cluster =
        clusters.start(
            clusters.create(new ClusterLayout("orders", 2, 3, 0), 0, Clusters.STABLE_LEADER));
    ServerProcess leader = cluster.getProcess(cluster.waitForLeader(GROUP));
    ServerProcess gateway = cluster.startGateway("--threads=1");
    for (ServerProcess server :
        List.of(leader, gateway, cluster.startGateway("--namespace=jobs"))) {
      checkCommands(server);
      checkOrderAndDisconnection(server);
      checkLongPipelines(server);
    }

    TextConnection direct = blockClient(leader, "BLPOP {b}direct 0");
    TextConnection relayed = blockClient(gateway, "BLPOP {b}relayed 0");
    assertThat(leader.stop()).isZero();
    assertThat(direct.readReply()).startsWith("MOVED");
    TextConnection producer = connect(gateway);
    producer.call("RPUSH {b}relayed 1");
    assertThat(relayed.readReply()).isEqualTo("[{b}relayed, 1]");

    cluster.start(leader.getName());
    cluster.waitUntilHealthy();
    relayed = blockClient(gateway, "BLPOP {b}relayed 0");
    Cli.assertSucceeds(
        "move-slots", "--config", cluster.getConfig().getFile(), "--slots", "3300", "--to", 1);
    producer.call("RPUSH {b}relayed 2 3");
    assertThat(relayed.readReply()).isEqualTo("[{b}relayed, 2]");

    TextConnection otherProducer = connect(cluster.startGateway());
    otherProducer.call("LLEN {b}never");
    TextConnection waiting = blockClient(gateway, "BLPOP {b}never 0");
    gateway.requestStop();
    gateway.waitForEvent("STOPPING", LocalCluster.TIMEOUT);
    otherProducer.call("RPUSH {b}never 1");
    assertThatThrownBy(waiting::readReply).hasMessageContaining("closed the connection");
    assertThat(otherProducer.call("LLEN {b}never")).isEqualTo("1");
  }

  private void checkCommands(ServerProcess server) throws IOException {
    TextConnection producer = connect(server);
    producer.sendPipeline("DEL {b}s", "XGROUP CREATE {b}t g 0 MKSTREAM");
    for (String line : CASES) {
      String[] fields = line.split(" \\| ", -1);
      TextConnection client = blockClient(server, fields[0]);
      client.send("PING");
      producer.call(fields[1]);
      assertThat(client.readReply()).as(line).startsWith(fields[2]);
      assertThat(client.readReply()).isEqualTo("PONG");
    }
    long startNanos = System.nanoTime();
    assertThat(producer.call("BLPOP {b}l 0.2")).isEqualTo("nil-array");
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThan(Duration.ofMillis(200));
    assertThat(
            producer.sendPipeline(
                "MULTI", "BLPOP {b}l 0", "EXEC", "RJ.ONCE {b} token BLPOP {b}l 0", "BLPOP {b}l -1"))
        .containsExactly("OK", "QUEUED", "[nil-array]", "nil-array", "ERR timeout is negative");
  }

  private void checkOrderAndDisconnection(ServerProcess server) throws IOException {
    TextConnection closing = blockClient(server, "BLPOP {b}q 0");
    TextConnection first = blockClient(server, "BLPOP {b}q 0");
    TextConnection second = blockClient(server, "BLPOP {b}q 0");
    // A command behind the blocked one must not hide the close.
    closing.send("LPOP {b}q");
    TextConnection producer = connect(server);
    waitForBlockedCount(producer, 3);
    closing.close();
    waitForBlockedCount(producer, 2);
    producer.call("RPUSH {b}q 1 2 3");
    assertThat(first.readReply()).isEqualTo("[{b}q, 1]");
    assertThat(second.readReply()).isEqualTo("[{b}q, 2]");
    assertThat(producer.call("LPOP {b}q 5")).isEqualTo("[3]");

    String id = first.call("CLIENT ID");
    first.send("BLPOP {b}q 0");
    waitForBlockedCount(producer, 1);
    assertThat(producer.call("CLIENT UNBLOCK " + id + " ERROR")).isEqualTo("1");
    assertThat(first.readReply()).startsWith("UNBLOCKED");
  }

  /** Each pipeline exceeds the sockets' buffers, and is sent before any reply is read. */
  private void checkLongPipelines(ServerProcess server) throws IOException {
    TextConnection producer = connect(server);
    String key = "{b}" + "k".repeat(4_000);
    producer.call("SET " + key + " " + "v".repeat(10_000));

    TextConnection closing = blockClient(server, "BLPOP {b}long 0");
    sendRepeatedly(closing, "DEL " + key, 3_000);
    closing.close();
    waitForBlockedCount(producer, 0);
    producer.call("RPUSH {b}long 1");
    assertThat(producer.sendPipeline("LPOP {b}long", "STRLEN " + key))
        .containsExactly("1", "10000");

    // These replies exceed the limit on unsent ones.
    sendRepeatedly(producer, "GET " + key, 10_000);
    for (int count = 0; count < 10_000; count++) {
      assertThat(producer.readReply()).hasSize(10_000);
    }

    TextConnection overflowing = blockClient(server, "BLPOP {b}long 0");
    sendRepeatedly(overflowing, "EXISTS " + key, 20_000);
    assertThat(overflowing.readReply()).startsWith("NOTAPPLIED overload");
    overflowing.close();
  }

  private static void sendRepeatedly(TextConnection client, String command, int commandCount) {
    assertTimeoutPreemptively(
        LocalCluster.TIMEOUT,
        () -> {
          for (int count = 0; count < commandCount; count++) {
            client.send(command);
          }
        });
  }

  private TextConnection blockClient(ServerProcess server, String command) throws IOException {
    try (TextConnection observer = new TextConnection(server)) {
      int blockedCount = countBlockedClients(observer);
      TextConnection client = connect(server);
      client.send(command);
      waitForBlockedCount(observer, blockedCount + 1);
      return client;
    }
  }

  private static void waitForBlockedCount(TextConnection observer, int count) {
    Conditions.waitUntil(count + " blocked clients", () -> countBlockedClients(observer) == count);
  }

  private static int countBlockedClients(TextConnection observer) {
    try {
      return Integer.parseInt(
          observer.call("INFO clients").replaceAll("(?s).*blocked_clients:(\\d+).*", "$1"));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private TextConnection connect(ServerProcess server) throws IOException {
    return clusters.closeLater(new TextConnection(server));
  }
}
