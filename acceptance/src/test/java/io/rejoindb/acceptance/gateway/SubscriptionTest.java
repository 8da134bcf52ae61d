package io.rejoindb.acceptance.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.acceptance.fixture.Conditions;
import io.rejoindb.acceptance.fixture.RespConnection;
import io.rejoindb.config.AccessRole;
import io.rejoindb.config.ClusterConfig;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.Secrets;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.resp.Reply;
import io.rejoindb.testbed.cluster.LocalCluster;
import io.rejoindb.testbed.cluster.ServerProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** When a subscription starts, and which messages reach it. The tag {@code b} is in group 0. */
class SubscriptionTest {
  @RegisterExtension final Clusters clusters = new Clusters();

  @Test
  void commandBehindASubscriptionWaitsForIt() throws Exception {
    LocalCluster cluster = startCluster();
    for (ServerProcess server :
        List.of(
            findLeader(cluster, 0),
            cluster.startGateway(),
            cluster.startGateway("--namespace=b"))) {
      TextConnection client = connect(server);
      client.sendPipeline("HELLO 3", "SET {b}key 1");

      client.send("SUBSCRIBE news");
      client.send("PUBLISH news first");
      assertThat(client.readReply()).isEqualTo("[subscribe, news, 1]");
      assertThat(List.of(client.readReply(), client.readReply()))
          .containsExactlyInAnyOrder("1", "[message, news, first]");
      assertThat(client.sendPipeline("UNSUBSCRIBE news", "PUBLISH news second"))
          .containsExactly("[unsubscribe, news, 0]", "0");
    }
  }

  @Test
  void messageForANamespaceIsAcceptedOnlyInItsSlot() throws Exception {
    LocalCluster cluster = startCluster();
    TextConnection subscriber = connect(cluster.startGateway("--namespace=b"));
    TextConnection outsider = connect(cluster.startGateway());
    subscriber.call("SUBSCRIBE news");
    String script = "EVAL return(redis.call('PUBLISH',ARGV[1],'script')) 1 ";

    assertThat(connect(findLeader(cluster, 1)).call("PUBLISH {b}:0:news lost")).startsWith("MOVED");
    assertThat(outsider.call(script + "a {b}:0:news")).contains("same slot");
    assertThat(outsider.sendPipeline("MULTI", "INCR a", "PUBLISH {b}:0:news lost", "EXEC"))
        .last()
        .asString()
        .startsWith("CROSSSLOT");
    assertThat(outsider.sendPipeline(script + "a {b}:news", script + "b {b}:0:news"))
        .containsExactly("0", "0");
    assertThat(subscriber.readReply()).isEqualTo("[message, news, script]");
  }

  @Test
  void largeTransactionDoesNotStopTheDeliveries() throws Exception {
    ServerProcess gateway = startCluster().startGateway("--timeout=1m");
    TextConnection subscriber = connect(gateway);
    subscriber.call("SUBSCRIBE n");
    RespConnection publisher = connect(gateway).connection();
    String script =
        "local text = string.rep('x', ARGV[2]) for i = 1, ARGV[1] do redis.call('PUBLISH', 'n', text) end";

    assertThat(publisher.call("EVAL", script, "1", "b", "9", "1000000"))
        .isInstanceOf(Reply.Null.class);
    for (int count = 0; count < 9; count++) {
      assertThat(subscriber.readReply()).hasSizeGreaterThan(1_000_000);
    }
    publisher.call("PUBLISH", "n", "later");
    assertThat(subscriber.readReply()).isEqualTo("[message, n, later]");
  }

  @Test
  void deliveriesSurviveAPasswordRotation() throws Exception {
    LocalCluster cluster = startCluster();
    Secrets secrets = cluster.getConfig().getSecrets();
    Path hashesFile = secrets.getPasswordHashesFile();
    String hashes = Files.readString(hashesFile);
    List<TextConnection> probes = new ArrayList<>(addOldPassword(cluster));
    ServerProcess gateway = cluster.startGateway();
    probes.add(connectWithOldPassword(gateway));
    TextConnection subscriber = connect(gateway);
    subscriber.sendPipeline("HELLO 3 AUTH application old", "SUBSCRIBE news");

    assertThat(tryAuthenticate(subscriber, secrets.readPassword(AccessRole.APPLICATION))).isTrue();
    Files.writeString(hashesFile, hashes);
    assertClosed(probes);
    connect(gateway).call("PUBLISH news later");

    assertThat(subscriber.readReply()).isEqualTo("[message, news, later]");
  }

  @Test
  void subscriberThatReturnsWithARejectedPasswordStallsNoOther(@TempDir Path directory)
      throws Exception {
    LocalCluster cluster = startCluster();
    Path hashesFile = cluster.getConfig().getSecrets().getPasswordHashesFile();
    String hashes = Files.readString(hashesFile);
    List<TextConnection> probes = addOldPassword(cluster);
    ServerProcess gateway = cluster.startGateway(copyConfig(cluster.getConfig(), directory));
    String[] oldCommands = {"AUTH application old", "SUBSCRIBE other"};
    TextConnection first = connect(gateway);
    first.sendPipeline(oldCommands);
    TextConnection subscriber = connect(gateway);
    subscriber.call("SUBSCRIBE news");

    Files.writeString(hashesFile, hashes);
    assertClosed(probes);
    connect(gateway).call("PUBLISH news later");
    AtomicBoolean isDone = new AtomicBoolean();
    Thread.startVirtualThread(() -> {
      assertClosed(List.of(first));
      while (!isDone.get()) {
        try (TextConnection next = new TextConnection(gateway)) {
          next.sendPipeline(oldCommands);
          next.readReply();
        } catch (IOException _) {
          // Like a library, it subscribes again.
        }
      }
    });

    try {
      assertThat(subscriber.readReply()).isEqualTo("[message, news, later]");
    } finally {
      isDone.set(true);
    }
  }

  /** Returns a connection to each leader that has used the added password. */
  private List<TextConnection> addOldPassword(LocalCluster cluster) throws Exception {
    Path hashesFile = cluster.getConfig().getSecrets().getPasswordHashesFile();
    byte[] oldHash = MessageDigest.getInstance("SHA-256").digest("old".getBytes(UTF_8));
    Files.writeString(
        hashesFile,
        Files.readString(hashesFile) + "\napplication " + HexFormat.of().formatHex(oldHash));
    return List.of(
        connectWithOldPassword(findLeader(cluster, 0)),
        connectWithOldPassword(findLeader(cluster, 1)));
  }

  private TextConnection connectWithOldPassword(ServerProcess server) throws IOException {
    TextConnection client = connect(server);
    Conditions.waitUntil("the added password", () -> tryAuthenticate(client, "old"));
    return client;
  }

  private static void assertClosed(List<TextConnection> clients) {
    for (TextConnection client : clients) {
      assertThatThrownBy(client::readReply).hasMessageContaining("closed the connection");
    }
  }

  private static ClusterConfig copyConfig(ClusterConfig config, Path directory) throws IOException {
    Path source = config.getFile().resolveSibling("");
    for (String name :
        List.of(ClusterConfig.FILE_NAME, "addresses", "secrets", "secrets/password-hashes")) {
      Files.copy(source.resolve(name), directory.resolve(name), StandardCopyOption.COPY_ATTRIBUTES);
    }
    return ClusterConfig.load(directory.resolve(ClusterConfig.FILE_NAME));
  }

  private static boolean tryAuthenticate(TextConnection client, String password) {
    try {
      return client.call("AUTH application " + password).equals("OK");
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static ServerProcess findLeader(LocalCluster cluster, int groupId) {
    return cluster.getProcess(cluster.waitForLeader(new GroupId(groupId)));
  }

  private LocalCluster startCluster() throws Exception {
    return clusters.start(
        clusters.create(new ClusterLayout("orders", 2, 3, 0), 0, Clusters.STABLE_LEADER));
  }

  private TextConnection connect(ServerProcess server) throws IOException {
    return clusters.closeLater(new TextConnection(server));
  }
}
