package io.rejoindb.acceptance.gateway;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rejoindb.acceptance.fixture.Cli;
import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.acceptance.fixture.Conditions;
import io.rejoindb.acceptance.fixture.ExternalPrograms;
import io.rejoindb.acceptance.fixture.Launchers;
import io.rejoindb.commands.spec.CommandSpecs;
import io.rejoindb.config.AccessRole;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.Ports;
import io.rejoindb.config.Secrets;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.platform.disk.Directories;
import io.rejoindb.testbed.cluster.Launcher;
import io.rejoindb.testbed.cluster.LocalCluster;
import io.rejoindb.testbed.cluster.ServerProcess;
import io.rejoindb.transport.TestCertificates;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A gateway's users, limits and stop. Key {@code b} is in group 0, and {@code a} in group 1. */
class GatewayProcessTest {
  private static final GroupId GROUP_OF_B = new GroupId(0);

  @RegisterExtension final Clusters clusters = new Clusters();

  @Test
  void groupWithoutAQuorumFailsOnlyItsOwnSlotsAndLeavesNoHole() throws Exception {
    LocalCluster cluster = startCluster(2, Cli.getLauncher());
    ServerProcess gateway = cluster.startGateway("--timeout=3s", "--threads=1");
    TextConnection client = connect(gateway);
    TextConnection other = connect(gateway);
    assertThat(client.call("MSET a 0 b 0")).isEqualTo("OK");
    List<MemberName> members = cluster.getLayout().getMembers(GROUP_OF_B);
    cluster.kill(members);

    client.send("INCR b");
    client.send("INCR a");
    // The other connection is served while the first command of this one waits.
    Conditions.waitUntil("the increment of a", () -> callUnchecked(other, "GET a").equals("1"));
    for (int count = 0; count < 300; count++) {
      client.send("SET b late");
    }
    assertThat(client.readReply()).matches("(NOTAPPLIED|UNKNOWNOUTCOME) .*");
    assertThat(client.readReply()).isEqualTo("1");
    for (int count = 0; count < 300; count++) {
      assertThat(client.readReply()).startsWith("NOTAPPLIED");
    }
    assertThatThrownBy(client::readReply).hasMessageContaining("closed the connection");
    assertThat(other.sendPipeline("DBSIZE", "FLUSHALL"))
        .allMatch(each -> each.startsWith("NOTAPPLIED"));

    cluster.start(members);
    cluster.waitUntilHealthy();
    assertThat(connect(gateway).call("MGET a b")).isEqualTo("[1, 0]");
  }

  @Test
  void writeOfAClientThatHasGivenUpIsNotAppliedLater() throws Exception {
    LocalCluster cluster = startCluster(1, Cli.getLauncher());
    ServerProcess gateway = cluster.startGateway("--timeout=2m");
    cluster.killAll();
    try (TextConnection client = new TextConnection(gateway)) {
      client.send("INCR b");
    }
    Conditions.waitUntil(
        "the end of the connection",
        () ->
            fetchPage(gateway, "/metrics")
                .body()
                .contains("gateway_connections{role=\"gateway\"} 0"));

    cluster.startAll();
    assertThat(connect(gateway).call("INCR b")).isEqualTo("1");
  }

  /** With one group, only the gateway's watermark shows the rollback. */
  @Test
  void rolledBackGroupIsServedOnceTheOperatorAcceptsTheLoss() throws Exception {
    LocalCluster cluster = startCluster(1, Cli.getLauncher());
    ServerProcess gateway = cluster.startGateway("--timeout=1m");
    TextConnection client = connect(gateway);
    attachCopiesOfVolumes(cluster);
    assertThat(client.call("SET b lost")).isEqualTo("OK");
    cluster.killAll();
    cluster.startAll();
    cluster.waitUntilHealthy();
    assertThat(client.call("EXISTS b")).startsWith("ROLLEDBACK");

    // Another gateway has no watermark, and another leader reads the proof from the log.
    cluster.killAll();
    cluster.startAll();
    cluster.waitUntilHealthy();
    assertThat(connect(cluster.startGateway("--timeout=1m")).call("EXISTS b"))
        .startsWith("ROLLEDBACK");

    Cli.Result status = Cli.run("status", "--check", "--config", cluster.getConfig().getFile());
    assertThat(status.exitCode()).isNotZero();
    assertThat(status.toString()).contains("rolled back", "RJ.ACCEPTLOSS");

    var secrets = cluster.getConfig().getSecrets();
    TextConnection operator = connect(gateway);
    operator.call("AUTH application " + secrets.readPassword(AccessRole.APPLICATION));
    assertThat(operator.call("RJ.ACCEPTLOSS")).startsWith("NOPERM");
    assertThat(client.call("EXISTS b")).startsWith("ROLLEDBACK");
    operator.call("AUTH administrator " + secrets.readPassword(AccessRole.ADMINISTRATOR));
    assertThat(operator.call("RJ.ACCEPTLOSS")).isEqualTo("OK");

    assertThat(client.call("EXISTS b")).isEqualTo("0");
    assertThat(connect(cluster.startGateway("--timeout=1m")).call("EXISTS b")).isEqualTo("0");
  }

  /** The first messages after the rollback have log indexes that the gateway has already read. */
  @Test
  void subscriberIsClosedAfterARollbackAndCanSubscribeAgain() throws Exception {
    LocalCluster cluster = startCluster(1, Cli.getLauncher());
    ServerProcess gateway = cluster.startGateway();
    TextConnection subscriber = connect(gateway);
    subscriber.call("SUBSCRIBE a");
    attachCopiesOfVolumes(cluster);
    TextConnection publisher = connect(gateway);
    for (int count = 0; count < 100; count++) {
      publisher.call("PUBLISH a lost");
      assertThat(subscriber.readReply()).isEqualTo("[message, a, lost]");
    }

    cluster.killAll();
    cluster.startAll();
    cluster.waitUntilHealthy();

    assertThatThrownBy(subscriber::readReply).isInstanceOf(EOFException.class);
    TextConnection nextSubscriber = connect(gateway);
    assertThat(nextSubscriber.call("SUBSCRIBE a")).isEqualTo("[subscribe, a, 1]");
    connect(cluster.startGateway()).call("PUBLISH a new");
    assertThat(nextSubscriber.readReply()).isEqualTo("[message, a, new]");
  }

  /** Each member starts on its copy the next time. */
  private static void attachCopiesOfVolumes(LocalCluster cluster) throws Exception {
    for (MemberName member : cluster.getLocalNames()) {
      Path copy = cluster.getVolumes().copyVolume(cluster.getProcess(member));
      cluster.getVolumes().attachVolume(member, copy);
    }
  }

  @Test
  void clientsThatDoNotReadExhaustNoMemoryAndGetAllRepliesLater() throws Exception {
    ServerProcess gateway =
        startCluster(1, createSmallGatewayLauncher()).startGateway("--threads=1");
    TextConnection client = connect(gateway);
    int keyCount = 100;
    String padding = "x".repeat(1 << 20);
    for (int index = 0; index < keyCount; index++) {
      client.call("SET key" + index + " " + index + padding);
    }

    // The replies would take twice the heap.
    List<TextConnection> slowClients = new ArrayList<>();
    while (slowClients.size() < 5) {
      slowClients.add(connect(gateway));
      for (int index = 0; index < keyCount; index++) {
        slowClients.getLast().send("GET key" + index);
      }
    }
    for (int count = 1; count <= 500; count++) {
      assertThat(client.call("INCR counter")).isEqualTo(Integer.toString(count));
    }

    for (int index = 0; index < keyCount; index++) {
      for (TextConnection slowClient : slowClients) {
        assertThat(slowClient.readReply()).startsWith(index + "x").hasSizeGreaterThan(1 << 20);
      }
    }

    // The replies to these writes are the only copies of their values.
    for (int index = 0; index < keyCount; index++) {
      client.send("GETDEL key" + index);
    }
    Thread.sleep(Duration.ofSeconds(2));
    for (int index = 0; index < keyCount; index++) {
      assertThat(client.readReply()).startsWith(index + "x");
    }
  }

  /**
   * Stalled readers, split commands or abandoned writes alone would take more than the heap if they
   * were not counted.
   */
  @Test
  void noMixOfRequestsExhaustsTheHeapAndAllMemoryReturns() throws Exception {
    LocalCluster cluster = startCluster(1, createSmallGatewayLauncher());
    ServerProcess gateway = cluster.startGateway("--threads=2", "--timeout=1m");
    TextConnection client = connect(gateway);
    for (int count = 0; count < 7; count++) {
      client.call("RPUSH a" + " x".repeat(100_000));
    }
    assertThat(client.call("LRANGE a 0 -1")).hasSize(3 * 700_000);
    client.call("SET a " + "x".repeat(8 << 20));
    List<TextConnection> stalledClients = new ArrayList<>();
    while (stalledClients.size() < 40) {
      stalledClients.add(connect(gateway));
      stalledClients.getLast().send("GET a");
    }
    assertThat(client.call("EXISTS a")).isEqualTo("1");
    cluster.killAll();
    for (TextConnection stalledClient : stalledClients) {
      stalledClient.close();
    }
    waitUntilNothingIsBuffered(gateway);

    String keys = IntStream.range(0, 10_000).mapToObj(index -> " " + index).collect(joining());
    sendAndClose(
        gateway,
        CommandSpecs.getAll().stream()
            .filter(spec -> spec.getDistribution().name().startsWith("SPLIT"))
            .flatMap(spec -> Collections.nCopies(25, spec.getName() + keys).stream())
            .toList());
    for (int round = 0; round < 6; round++) {
      sendAndClose(gateway, Collections.nCopies(50, "SET b " + "x".repeat(1 << 20)));
    }

    assertThat(client.call("PING")).isEqualTo("PONG");
  }

  /** One event loop starts the requests in order, so the last one finds the pool taken. */
  @Test
  @ExpectedToFail(
      value = "Clients that do not read keep their reply memory until they are closed after 10 s",
      withExceptions = AssertionError.class)
  void largeReadDoesNotWaitForClientsThatDoNotRead() throws Exception {
    ServerProcess gateway =
        startCluster(1, createSmallGatewayLauncher()).startGateway("--threads=1", "--timeout=1m");
    TextConnection client = connect(gateway);
    client.call("SET a " + "x".repeat(8 << 20));
    for (int count = 0; count < 80; count++) {
      TextConnection stalledClient = connect(gateway);
      stalledClient.call("PING");
      stalledClient.send("GET a");
    }
    client.call("EXISTS a");

    FutureTask<String> read = new FutureTask<>(() -> client.call("GET a"));
    Thread.ofPlatform().start(read);

    assertThat(read).succeedsWithin(Duration.ofSeconds(3));
  }

  private static void sendAndClose(ServerProcess gateway, List<String> commands) throws Exception {
    for (String command : commands) {
      try (TextConnection client = new TextConnection(gateway)) {
        client.send(command);
      }
    }
    waitUntilNothingIsBuffered(gateway);
  }

  private static void waitUntilNothingIsBuffered(ServerProcess gateway) throws Exception {
    Conditions.waitUntil(
        "the end of all connections but one, and of their reservations",
        () -> {
          String metrics = fetchPage(gateway, "/metrics").body();
          return metrics.contains("gateway_connections{role=\"gateway\"} 1.0")
              && metrics.contains("gateway_buffered_bytes{role=\"gateway\"} 0.0");
        });
  }

  private Launcher createSmallGatewayLauncher() throws IOException {
    return Launchers.createWithSetup(
        clusters.createDirectory(), "[ \"$1\" != gateway ] || export REJOINDB_MEMORY=512MiB");
  }

  @Test
  void stopRefusesNewConnectionsAndAnswersStartedWrites() throws Exception {
    LocalCluster cluster = startCluster(1, Cli.getLauncher());
    ServerProcess gateway = cluster.startGateway("--timeout=1m");
    TextConnection client = connect(gateway);
    assertThat(client.call("INCR b")).isEqualTo("1");
    assertThat(fetchPage(gateway, "/probes/ready").statusCode()).isEqualTo(200);
    assertThat(fetchPage(gateway, "/metrics").body())
        .contains("rejoindb_write_seconds_count{role=\"gateway\"} 1");
    for (ServerProcess replica : cluster.getAllProcesses()) {
      replica.pause();
    }

    client.send("INCR b");
    gateway.requestStop();
    gateway.waitForEvent("STOPPING", LocalCluster.TIMEOUT);
    assertThat(fetchPage(gateway, "/probes/ready").statusCode()).isEqualTo(503);
    assertThatThrownBy(() -> connect(gateway)).isInstanceOf(ConnectException.class);
    Thread.sleep(Duration.ofSeconds(2));
    cluster.getAllProcesses().forEach(ServerProcess::resume);

    assertThat(client.readReply()).isEqualTo("2");
    assertThatThrownBy(client::readReply).hasMessageContaining("closed the connection");
    client.close();
    assertThat(gateway.waitForExit(Duration.ofSeconds(30))).isZero();
  }

  @Test
  void clientsNeedTheirOwnPasswordsUntilThoseAreRevoked() throws Exception {
    LocalCluster cluster =
        clusters.start(
            clusters.create(createLayout(1), 0, Map.of("security.require_authentication", true)));
    Secrets secrets = cluster.getConfig().getSecrets();
    ServerProcess gateway = cluster.startGateway();
    TextConnection client = connect(gateway);
    TextConnection reader = connect(gateway);

    assertThat(client.call("GET a")).startsWith("NOAUTH");
    assertThat(client.call("AUTH application wrong")).startsWith("WRONGPASS");
    client.call("AUTH " + secrets.readPassword(AccessRole.APPLICATION));
    assertThat(client.sendPipeline("SET a 1", "FLUSHALL"))
        .startsWith("OK")
        .last()
        .asString()
        .startsWith("NOPERM");
    reader.call("HELLO 3 AUTH readonly " + secrets.readPassword(AccessRole.READ_ONLY));
    assertThat(reader.sendPipeline("GET a", "WATCH a", "MULTI", "GET a", "EXEC", "DBSIZE"))
        .containsExactly("1", "OK", "OK", "QUEUED", "[1]", "1");
    assertThat(reader.sendPipeline("SET a 2", "RJ.TXN a DO 3 SET a 2", "MSET a 2 b 2"))
        .allMatch(reply -> reply.startsWith("NOPERM"));

    assertThat(
            reader.sendPipeline(
                "GET a", "GET a", "RJ.TXN a DO 2 GET a", "MULTI", "RJ.TXN a DO 2 GET a", "EXEC"))
        .containsExactly("1", "1", "[1, [1]]", "OK", "QUEUED", "[[1, [1]]]");

    Path hashesFile = secrets.getPasswordHashesFile();
    Files.write(
        hashesFile,
        Files.readAllLines(hashesFile).stream()
            .filter(line -> !line.startsWith("readonly"))
            .toList());
    assertThatThrownBy(reader::readReply).hasMessageContaining("closed the connection");
    assertThat(client.call("GET a")).isEqualTo("1");
  }

  @Test
  void tlsCoversBothSidesAndFollowsANewAuthority() throws Exception {
    ExternalPrograms.requireOnPath("redis-cli");
    LocalCluster cluster = clusters.create(createLayout(1), 0, Map.of("tls.enabled", true));
    Path tlsDirectory = cluster.getOptions().directory().resolve("tls");
    TestCertificates.writeFiles(tlsDirectory);
    ServerProcess gateway = clusters.start(cluster).startGateway("--timeout=1m");
    assertThat(incrementWithTls(gateway, tlsDirectory)).isEqualTo("1");
    assertThatThrownBy(() -> connect(gateway).call("PING")).isInstanceOf(Exception.class);

    cluster.killAll();
    Directories.deleteTree(tlsDirectory);
    TestCertificates.writeFiles(tlsDirectory);
    cluster.startAll();
    gateway.waitForEvent("RELOADED", LocalCluster.TIMEOUT);
    assertThat(incrementWithTls(gateway, tlsDirectory)).isEqualTo("2");
  }

  @Test
  void gatewayServesAfterTheReplicasHaveEnabledTls() throws Exception {
    ExternalPrograms.requireOnPath("redis-cli");
    LocalCluster cluster = clusters.create(createLayout(1), 0, Map.of("tls.transitional", true));
    Path tlsDirectory = cluster.getOptions().directory().resolve("tls");
    TestCertificates.writeFiles(tlsDirectory);
    ServerProcess gateway = clusters.start(cluster).startGateway("--timeout=3s");
    Path file = cluster.getConfig().getFile();
    Files.writeString(
        file, Files.readString(file).replace("transitional = true", "enabled = true"));

    cluster.killAll();
    cluster.startAll();
    for (ServerProcess member : cluster.getAllProcesses()) {
      member.waitForEvent("PROVEN", LocalCluster.TIMEOUT);
    }

    assertThat(incrementWithTls(gateway, tlsDirectory)).isEqualTo("1");
  }

  /** Each event loop needs three descriptors, a client's, and four for the two leaders. */
  @Test
  void gatewayServesItsAdmittedClientsOrRefusesALowDescriptorLimit() throws Exception {
    Launcher launcher =
        Launchers.createWithSetup(
            clusters.createDirectory(), "{ [ \"$1\" != gateway ] || ulimit -n 256; }");
    LocalCluster cluster = startCluster(2, launcher);
    ServerProcess gateway;
    try {
      gateway = cluster.startGateway("--threads=32", "--timeout=3s");
    } catch (IOException refusal) {
      if (String.valueOf(refusal.getMessage()).contains("descriptors")) {
        return;
      }
      throw refusal;
    }
    List<TextConnection> clients = new ArrayList<>();
    while (clients.size() < 32) {
      clients.add(connect(gateway));
      clients.getLast().call("PING");
    }

    for (TextConnection client : clients) {
      for (String version : List.of("2", "3")) {
        client.call("HELLO " + version);
        assertThat(client.call("MSET a 1 b 1")).isEqualTo("OK");
      }
    }
  }

  @Test
  @ExpectedToFail(
      value = "Only a close ends the refusal of writes, and it waits for the end of the WATCH",
      withExceptions = AssertionError.class)
  void forgottenWatchDoesNotProlongTheRefusalOfWrites() throws Exception {
    LocalCluster cluster = startCluster(1, Cli.getLauncher());
    TextConnection client = connect(cluster.startGateway("--timeout=1s"));
    client.call("WATCH a");
    cluster.killAll();
    client.call("INCR b");

    Thread.sleep(5_000);

    try {
      assertThat(client.call("INCR b")).doesNotContain("an earlier write");
    } catch (IOException _) {
      // A new connection accepts writes.
    }
  }

  /** Workers of Celery and RQ retry after a connection error or LOADING, and exit after others. */
  @Test
  void redisPyGetsATransientErrorOnlyForACallWithoutAnEffect() throws Exception {
    LocalCluster cluster = startCluster(1, Cli.getLauncher());
    ServerProcess gateway = cluster.startGateway("--timeout=5s", "--namespace=jobs");
    TextConnection worker = connectAsRedisPy(gateway);
    TextConnection producer = connectAsRedisPy(gateway);
    TextConnection pipeline = connectAsRedisPy(gateway);
    assertThat(producer.call("INCR c")).isEqualTo("1");
    pipeline.connection().sendRaw("INCR c\r\nBRPOP b 0\r\n");
    assertThat(pipeline.readReply()).isEqualTo("2");
    cluster.killAll();

    worker.send("BRPOP b 0");
    producer.connection().sendRaw("MULTI\r\nINCR c\r\nEXEC\r\n");

    assertThat(worker.readReply()).startsWith("LOADING NOTAPPLIED");
    assertThat(List.of(producer.readReply(), producer.readReply())).containsExactly("OK", "QUEUED");
    assertThat(producer.readReply()).startsWith("LOADING NOTAPPLIED");
    assertThat(pipeline.readReply()).matches("(NOTAPPLIED|UNKNOWNOUTCOME) .*");
  }

  @Test
  @ExpectedToFail(
      value = "After a connection error, redis-py would repeat a write that may have been applied",
      withExceptions = AssertionError.class)
  void workerGetsNoFatalErrorForAWriteInFlight() throws Exception {
    LocalCluster cluster = startCluster(1, Cli.getLauncher());
    TextConnection worker =
        connectAsRedisPy(cluster.startGateway("--timeout=3s", "--namespace=jobs"));
    worker.call("INCR c");
    for (MemberName name : cluster.getLayout().getMembers(GROUP_OF_B)) {
      cluster.getProcess(name).pause();
    }

    assertThat(worker.call("INCR c")).startsWith("LOADING");
  }

  @Test
  void invalidOptionsAndBusyPortsAreReported() throws Exception {
    LocalCluster cluster = clusters.create(createLayout(1), 0, Map.of());
    String config = "--config=" + cluster.getConfig().getFile();
    String listen = "--listen=" + cluster.startGateway().getAddress();

    Cli.Result busy = Cli.run("gateway", config, listen);
    assertThat(busy.exitCode()).isOne();
    assertThat(busy.errorOutput()).startsWith("rejoindb: cannot listen on 127.0.0.1:");
    for (String option : List.of("--namespace={a}", "--timeout=6m", "--threads=0", "--order=key")) {
      Cli.Result result = Cli.run("gateway", config, listen, option);
      assertThat(result.exitCode()).isEqualTo(2);
      assertThat(result.errorOutput()).contains(option.substring(0, option.indexOf('=')));
    }
  }

  private static String incrementWithTls(ServerProcess gateway, Path tlsDirectory)
      throws IOException {
    Process process =
        new ProcessBuilder(
                "redis-cli",
                "--tls",
                "--cacert",
                tlsDirectory.resolve("ca.crt").toString(),
                "-p",
                Integer.toString(gateway.getAddress().port()),
                "INCR",
                "a")
            .redirectErrorStream(true)
            .start();
    try (var output = process.inputReader()) {
      return output.readLine();
    }
  }

  private static HttpResponse<String> fetchPage(ServerProcess gateway, String path) {
    URI uri = URI.create("http://127.0.0.1:" + Ports.getHttpPort(gateway.getAddress()) + path);
    try (HttpClient client = HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build()) {
      return client
          .sendAsync(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString())
          .join();
    }
  }

  private static String callUnchecked(TextConnection client, String command) {
    try {
      return client.call(command);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static ClusterLayout createLayout(int groupCount) {
    return new ClusterLayout("orders", groupCount, 3, 0);
  }

  private LocalCluster startCluster(int groupCount, Launcher launcher) throws Exception {
    return clusters.start(
        clusters.create(createLayout(groupCount), 0, Clusters.STABLE_LEADER, launcher));
  }

  private TextConnection connectAsRedisPy(ServerProcess gateway) throws IOException {
    TextConnection client = connect(gateway);
    client.call("CLIENT SETINFO LIB-NAME redis-py");
    return client;
  }

  private TextConnection connect(ServerProcess gateway) throws IOException {
    return clusters.closeLater(new TextConnection(gateway));
  }
}
