package io.rejoindb.acceptance.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rejoindb.acceptance.fixture.Cli;
import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.acceptance.fixture.Conditions;
import io.rejoindb.acceptance.fixture.RespConnection;
import io.rejoindb.client.ChangeFeed;
import io.rejoindb.client.Commands;
import io.rejoindb.client.RejoinClient;
import io.rejoindb.client.Transaction;
import io.rejoindb.config.AccessRole;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.TextFiles;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.feed.ChangeBatchCodec;
import io.rejoindb.testbed.cluster.LocalCluster;
import io.rejoindb.testbed.cluster.ServerProcess;
import io.rejoindb.testbed.scheduler.FaultKind;
import io.rejoindb.testbed.scheduler.FaultPlanner;
import io.rejoindb.testbed.scheduler.Scheduler;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Execution(ExecutionMode.CONCURRENT)
class ChangeFeedTest {
  private static final GroupId GROUP = new GroupId(0);

  @RegisterExtension final Clusters clusters = new Clusters();

  @Test
  void replayReproducesTheDatabaseUnderLeaderFaults() throws Exception {
    LocalCluster cluster = startCluster(2, Map.of("records.log_retention", "1GiB"));
    RejoinClient client = clusters.connect(cluster);
    List<CheckedConsumer> consumers =
        new ArrayList<>(List.of(new CheckedConsumer(client, ChangeFeed.Start.NOW)));
    FeedTraffic traffic = clusters.closeLater(new FeedTraffic(client));

    for (FaultKind kind : List.of(FaultKind.PAUSE, FaultKind.WIPE, FaultKind.RUNNING_ZOMBIE)) {
      traffic.waitForWrites();
      consumers.add(new CheckedConsumer(client, ChangeFeed.Start.EXISTING));
      var plan =
          FaultPlanner.create(cluster, 1)
              .planEvent(kind, cluster.waitForLeader(GROUP), Duration.ofMillis(500));
      assertThat(
              consumeDuring(
                      consumers,
                      () -> new Scheduler(cluster, _ -> {}).run(plan, LocalCluster.TIMEOUT))
                  .problems())
          .isEmpty();
    }

    var records = traffic.readRecords();
    for (CheckedConsumer consumer : consumers) {
      consumer.assertReaches(records);
    }
    assertThat(connectToLeader(cluster).call("FLUSHALL")).isEqualTo(Reply.OK);
    assertThat(traffic.readRecords()).isNotEmpty().hasSizeLessThan(records.size());
    consumers.getFirst().assertReaches(traffic.readRecords());
  }

  /** Group 1 is emptied and refilled twice. Each copy is interrupted by all later moves. */
  @Test
  void replayReproducesTheDatabaseAcrossSlotMoves() throws Exception {
    LocalCluster cluster = startCluster(3, Map.of("records.log_retention", "1GiB"));
    RejoinClient client = clusters.connect(cluster);
    List<CheckedConsumer> consumers = new ArrayList<>();
    for (int count = 0; count < 3; count++) {
      consumers.add(new CheckedConsumer(client, ChangeFeed.Start.NOW));
    }
    FeedTraffic traffic = clusters.closeLater(new FeedTraffic(client));

    for (int target : List.of(0, 1, 2, 1)) {
      traffic.waitForWrites();
      consumers.add(1, new CheckedConsumer(client, ChangeFeed.Start.EXISTING));
      consumers.get(1).pollAndReopen();
      assertThat(
              consumeDuring(consumers, () -> moveSlotsAndKillLeader(cluster, new GroupId(target)))
                  .exitCode())
          .isZero();
      cluster.waitUntilHealthy();
    }

    var records = traffic.readRecords();
    for (CheckedConsumer consumer : consumers) {
      consumer.assertReaches(records);
    }
  }

  @Test
  void cursorSurvivesALeaderFromASnapshotAndExpiresWithTheLastLog() throws Exception {
    LocalCluster cluster = startCluster(1, Clusters.STABLE_LEADER);
    RejoinClient client = clusters.connect(cluster);
    String oldCursor = client.openFeed(ChangeFeed.Start.NOW).getCursor();
    assertThatThrownBy(
            () -> {
              for (int count = 0; count < 500; count++) {
                client.execute(Commands.set("filler", new byte[4 << 20]));
                try (ChangeFeed feed = client.resumeFeed(oldCursor)) {
                  assertThat(feed.poll(LocalCluster.TIMEOUT)).isNotEmpty();
                }
              }
            })
        .hasMessageStartingWith("CURSOREXPIRED");

    CheckedConsumer consumer = new CheckedConsumer(client, ChangeFeed.Start.NOW);
    FeedTraffic traffic = clusters.closeLater(new FeedTraffic(client));
    traffic.waitForWrites();
    var records = traffic.readRecords();
    MemberName rebuilt = cluster.waitForLeader(GROUP);
    cluster.kill(List.of(rebuilt));
    cluster.getVolumes().attachVolume(rebuilt, cluster.getVolumes().createEmptyVolume(rebuilt));
    cluster.start(rebuilt);
    cluster.waitUntilHealthy();
    Cli.assertSucceeds("move-leader", "--config", cluster.getConfig().getFile(), rebuilt);

    assertThat(cluster.getProcess(rebuilt).hasLoggedEvent("SNAPSHOT_INSTALLED")).isTrue();
    consumer.assertReaches(records);
  }

  @Test
  void commandBlocksRedirectsAndRefusesBadInput() throws Exception {
    LocalCluster cluster = startCluster(2, Clusters.STABLE_LEADER);
    RespConnection connection = connectToLeader(cluster);
    String cursor =
        ChangeBatchCodec.decodeBatch(connection.call("RJ.CHANGES", "b", "now")).cursor();

    connection.send("RJ.CHANGES", "b", cursor, "BLOCK", "60000");
    clusters.connect(cluster).execute(Commands.set("b", "1"));
    assertThat(connection.readReply().toString())
        .containsSubsequence("current", "Bulk[set]", "Bulk[b]", "Bulk[1]");

    assertError(connection.call("RJ.CHANGES", "a", "NOW"), "MOVED");
    assertError(connection.call("RJ.CHANGES", "b", cursor.substring(4)), "CURSORINVALID");
    assertError(connection.call("RJ.CHANGES", "b", cursor, "BLOCK", "-1"), "ERR BLOCK must be");
    assertError(connection.call("RJ.CHANGES", "b", cursor, "COPY"), "ERR syntax");
    assertError(
        connection.call("RJ.TXN", "b", "DO", "3", "RJ.CHANGES", "b", "NOW"),
        "is not a command that");
    try (var other =
        new RespConnection(
            cluster.getProcess(cluster.waitForLeader(new GroupId(1))).getAddress())) {
      assertError(other.call("RJ.CHANGES", "a", cursor), "ASK 15495");
    }
    assertError(
        connectToLeader(startCluster(1, Clusters.STABLE_LEADER)).call("RJ.CHANGES", "b", cursor),
        "CURSORINVALID");
  }

  /** Its batch exceeds what the reply of a read may hold. */
  @Test
  void largeTransactionArrivesWholeFromASmallHeap() throws Exception {
    LocalCluster cluster = clusters.startGroupWithSmallHeaps();
    ChangeFeed feed = clusters.connect(cluster).openFeed(ChangeFeed.Start.NOW);
    Stream<String> pairs =
        IntStream.range(0, 65_000).boxed().flatMap(number -> Stream.of("{t}" + number, ""));
    assertThat(
            connectToLeader(cluster)
                .call(Stream.concat(Stream.of("MSET"), pairs).toArray(String[]::new)))
        .isEqualTo(Reply.OK);

    assertThat(feed.poll(LocalCluster.TIMEOUT))
        .map(transaction -> transaction.changes().size())
        .containsExactly(65_000);
  }

  @Test
  void changesCommandPrintsJsonLinesAndResumes() throws Exception {
    LocalCluster cluster = startCluster(1, Map.of());
    RejoinClient client = clusters.connect(cluster);
    Path cursorFile = clusters.createDirectory().resolve("cursor");
    Object[] arguments = {
      "changes",
      "--config",
      cluster.getConfig().getFile(),
      "--existing",
      "--until-current",
      "--cursor-file",
      cursorFile
    };

    client.execute(Commands.set("binary", new byte[] {(byte) 0xff, 0}));
    assertThat(Cli.assertSucceeds(arguments))
        .hasLineCount(1)
        .contains("\"value\":{\"base64\":\"/wA=\"}", "\"copy\":true");

    client.execute(
        new Transaction()
            .add(Commands.setTextFields("{t}1", Map.of("f", "é\n")))
            .add(Commands.set("{t}2", ""))
            .build());
    assertThat(Cli.assertSucceeds(arguments))
        .hasLineCount(2)
        .containsSubsequence(
            "\"fields\":{\"f\":\"é\\n\"}", "\"last\":false", "\"value\":\"\"", "\"last\":true");

    Files.writeString(cursorFile, Files.readString(cursorFile).substring(0, 20));
    assertThat(Cli.run(arguments).errorOutput()).contains(cursorFile + ": the cursor is damaged");
  }

  @Test
  void cursorOfARemovedGroupIsInvalid() throws Exception {
    LocalCluster cluster = startCluster(2, Map.of());
    ChangeFeed feed = clusters.connect(cluster).openFeed(ChangeFeed.Start.NOW);
    String configOption = "--config=" + cluster.getConfig().getFile();
    Cli.assertSucceeds("move-slots", configOption, "--slots=8192-16383", "--to=0");
    Cli.assertSucceeds("remove-group", configOption, "--group=1");
    cluster.kill(cluster.getLayout().getMembers(new GroupId(1)));

    assertThatThrownBy(() -> feed.poll(LocalCluster.TIMEOUT)).hasMessageContaining("CURSORINVALID");
  }

  /** redis-py and node-redis follow {@code ASK} only to a node of {@code CLUSTER SLOTS}. */
  @Test
  void ownerOfTheKeyAnswersTheCursorOfAnEmptiedGroup() throws Exception {
    LocalCluster cluster = startCluster(2, Clusters.STABLE_LEADER);
    String cursor =
        ChangeBatchCodec.decodeBatch(connectToLeader(cluster).call("RJ.CHANGES", "b", "NOW"))
            .cursor();
    Cli.assertSucceeds(
        "move-slots", "--config", cluster.getConfig().getFile(), "--slots=0-8191", "--to=1");

    try (var owner =
        new RespConnection(
            cluster.getProcess(cluster.waitForLeader(new GroupId(1))).getAddress())) {
      assertThat(owner.call("RJ.CHANGES", "b", cursor)).isInstanceOf(Reply.Array.class);
    }
  }

  @Test
  void commandContinuesAfterAPasswordRotation() throws Exception {
    LocalCluster cluster = startCluster(1, Map.of());
    RejoinClient client = clusters.connect(cluster);
    Path cursorFile = clusters.createDirectory().resolve("cursor");
    try (ChangeFeed feed = client.openFeed(ChangeFeed.Start.NOW)) {
      Files.writeString(cursorFile, feed.getCursor());
    }
    client.execute(Commands.set("order", "paid"));
    Path passwordFile = cluster.getConfig().getSecrets().getPasswordFile(AccessRole.READ_ONLY);
    String password = Files.readString(passwordFile);
    TextFiles.replaceFile(passwordFile, "x".repeat(32), TextFiles.OWNER_ONLY);

    try (Cli changes =
        Cli.start(
            "changes", "--config", cluster.getConfig().getFile(), "--cursor-file", cursorFile)) {
      changes.waitForOutput("WRONGPASS");
      TextFiles.replaceFile(passwordFile, "", TextFiles.OWNER_ONLY);
      changes.waitForOutput(passwordFile.toString());
      TextFiles.replaceFile(passwordFile, password, TextFiles.OWNER_ONLY);

      changes.waitForOutput("paid");
    }
  }

  @Test
  void commandKeepsLearnedAddressesAfterATimeout() throws Exception {
    LocalCluster cluster = startCluster(1, Map.of());
    Path addressFile = clusters.createDirectory().resolve("addresses");
    Files.copy(cluster.getConfig().findAddressFile().orElseThrow(), addressFile);
    clusters.connect(cluster).execute(Commands.set("order", "paid"));

    try (Cli changes =
        Cli.start(
            "changes",
            "--config",
            cluster.getConfig().getFile(),
            "--addresses",
            addressFile,
            "--existing")) {
      changes.waitForOutput("paid");
      TextFiles.replaceFile(addressFile, "", TextFiles.OWNER_ONLY);
      for (ServerProcess process : cluster.getAllProcesses()) {
        process.pause();
      }
      changes.waitForOutput("rejoindb: ");
      cluster.getAllProcesses().forEach(ServerProcess::resume);
      cluster.waitUntilHealthy();
      clusters.connect(cluster).execute(Commands.set("order", "shipped"));

      changes.waitForOutput("shipped");
    }
  }

  /**
   * The first consumer keeps up, the last one resumes after each batch, and the others fall behind.
   */
  private static <T> T consumeDuring(List<CheckedConsumer> consumers, Callable<T> action)
      throws Exception {
    FutureTask<T> task = new FutureTask<>(action);
    Thread.ofPlatform().start(task);
    while (!task.isDone()) {
      consumers.getFirst().catchUp();
      consumers.getLast().pollAndReopen();
    }
    return task.get();
  }

  static Cli.Result moveSlotsAndKillLeader(LocalCluster cluster, GroupId target) throws Exception {
    MemberName leader = cluster.waitForLeader(target);
    try (Cli move =
        Cli.start(
            "move-slots",
            "--config",
            cluster.getConfig().getFile(),
            "--slots",
            "3000-13000",
            "--to",
            target)) {
      Conditions.waitUntil(
          "the start of the move",
          () ->
              !move.getProcess().isAlive()
                  || cluster
                      .getAdmin()
                      .observeGroup(target)
                      .findLeader()
                      .filter(found ->
                          !found.observation().status().slots().ownership().moves().isEmpty())
                      .isPresent());
      cluster.kill(List.of(leader));
      cluster.start(leader);
      return move.waitForExit();
    }
  }

  private LocalCluster startCluster(int groupCount, Map<String, Object> settings) throws Exception {
    return clusters.start(
        clusters.create(new ClusterLayout("orders", groupCount, 3, 0), 0, settings));
  }

  private RespConnection connectToLeader(LocalCluster cluster) throws IOException {
    return clusters.closeLater(
        new RespConnection(cluster.getProcess(cluster.waitForLeader(GROUP)).getAddress()));
  }

  private static void assertError(Reply reply, String expectedText) {
    assertThat(reply).isInstanceOf(Reply.SimpleError.class).asString().contains(expectedText);
  }
}
