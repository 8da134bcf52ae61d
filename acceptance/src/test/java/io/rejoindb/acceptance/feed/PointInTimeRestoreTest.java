package io.rejoindb.acceptance.feed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rejoindb.acceptance.fixture.Cli;
import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.acceptance.fixture.Conditions;
import io.rejoindb.acceptance.fixture.ExternalPrograms;
import io.rejoindb.client.ChangeFeed;
import io.rejoindb.client.Command;
import io.rejoindb.client.Commands;
import io.rejoindb.client.RejoinClient;
import io.rejoindb.config.ClusterConfig;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.platform.disk.Directories;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.feed.RecordMirror.MirroredRecord;
import io.rejoindb.testbed.cluster.LocalCluster;
import io.rejoindb.testbed.cluster.LocalOptions;
import io.rejoindb.testbed.cluster.PortRange;
import io.rejoindb.testbed.scheduler.FaultKind;
import io.rejoindb.testbed.scheduler.FaultPlanner;
import io.rejoindb.testbed.scheduler.Scheduler;
import io.rejoindb.testbed.scheduler.SchedulerReport;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junitpioneer.jupiter.ExpectedToFail;

@Execution(ExecutionMode.CONCURRENT)
class PointInTimeRestoreTest {
  private static final GroupId GROUP = new GroupId(0);

  /** The records that ordinary reads returned at {@code time}. */
  private record State(Instant time, Map<String, MirroredRecord> records) {}

  @RegisterExtension final Clusters clusters = new Clusters();
  private LocalCluster cluster;
  private RejoinClient client;
  private Path configFile;
  private Path backups;
  private Cli archiver;

  @BeforeEach
  void startCluster() throws Exception {
    cluster =
        clusters.start(
            clusters.create(
                new ClusterLayout("orders", 2, 3, 0),
                0,
                Map.of("records.log_retention", "256MiB")));
    client = clusters.connect(cluster);
    configFile = cluster.getConfig().getFile();
    backups = clusters.createDirectory();
  }

  @Test
  void restoreEqualsTheRecordedStateAcrossFaultsAndMoves() throws Exception {
    startArchiver();
    State first =
        recordStateAfter(() -> {
          injectFault(FaultKind.WIPE);
          return moveSlots(1);
        });
    State second =
        recordStateAfter(() -> {
          archiver.getProcess().destroyForcibly().waitFor();
          moveSlots(0);
          startArchiver();
          return injectFault(FaultKind.RUNNING_ZOMBIE);
        });
    State last = recordStateAfter(() -> moveSlots(1));
    assertThat(last.records()).isNotEqualTo(second.records());

    Path directory = clusters.createDirectory().resolve("restored");
    int basePort = clusters.closeLater(PortRange.reserve(64)).getBasePort();
    Cli.assertSucceeds(
        "restore",
        "--backup",
        backups,
        "--time",
        second.time(),
        "--directory",
        directory,
        "--base-port",
        basePort,
        "--no-volumes");
    ClusterConfig config = ClusterConfig.load(directory.resolve(ClusterConfig.FILE_NAME));
    for (MemberName name : config.getLayout().getAllProcesses()) {
      Cli.Result result = restoreVolume(config, name, directory.resolve("volumes/" + name));
      assertThat(result.exitCode()).as(result.toString()).isZero();
    }
    LocalCluster restored =
        clusters.closeLater(
            LocalCluster.open(config, LocalOptions.create(Cli.getLauncher(), directory)));
    restored.startAll();
    assertSameRecords(FeedTraffic.readRecords(clusters.connect(restored)), second.records(), true);
    assertThat(
            restoreVolume(
                    config, config.getLayout().getMemberName(GROUP, 0), clusters.createDirectory())
                .errorOutput())
        .contains("is serving already");

    Cli.assertSucceeds(
        "restore-records",
        "--config",
        configFile,
        "--backup",
        backups,
        "--time",
        first.time(),
        "--overwrite",
        "--delete-others");
    assertSameRecords(FeedTraffic.readRecords(client), first.records(), false);
  }

  @Test
  void prefixReturnsAsOfATimeAmidWritesUnlessTheArchiveIsDamaged() throws Exception {
    startArchiver();
    client.execute(Commands.set("{b}other", "1"));
    client.execute(Commands.set("{b}order:kept", "old"));
    NavigableMap<Instant, Long> countsByAcknowledgement = new TreeMap<>();
    Instant time = Instant.now().plusSeconds(2).truncatedTo(ChronoUnit.SECONDS);
    countsByAcknowledgement.put(
        Instant.MIN, client.execute(Commands.increment("{b}order:count", 1)));
    while (Instant.now().isBefore(time.plusSeconds(2))) {
      long count = client.execute(Commands.increment("{b}order:count", 1));
      countsByAcknowledgement.put(Instant.now(), count);
    }
    List.of("{b}order:count", "{b}other").forEach(key -> client.execute(Commands.delete(key)));
    client.execute(Commands.set("{b}order:kept", "new"));
    archiver.getProcess().destroyForcibly().waitFor();
    startArchiver();
    archiver.getProcess().destroyForcibly().waitFor();

    assertThat(
            Cli.run("restore-records", "--config=" + configFile, "--backup=" + backups, "--prefix=")
                .errorOutput())
        .contains("--prefix is empty");
    assertThat(restorePrefix(time.minusSeconds(3600)).errorOutput())
        .contains("no complete backup from before");
    assertThat(restorePrefix(time.plusSeconds(3600)).errorOutput())
        .contains("does not cover", "it ends at");
    Path segment =
        Directories.listTree(backups.resolve("archive/group-0")).stream()
            .filter(file -> file.toString().endsWith(".log"))
            .sorted()
            .findFirst()
            .orElseThrow();
    byte[] bytes = Files.readAllBytes(segment);
    bytes[100] ^= 1;
    Files.write(segment, bytes);
    assertThat(restorePrefix(time).errorOutput()).contains(segment.getFileName() + " is damaged");
    assertThat(client.execute(Commands.exists("{b}order:count"))).isFalse();
    bytes[100] ^= 1;
    Files.write(segment, bytes);

    assertThat(restorePrefix(time).output()).contains("1 written, 0 deleted, 1 kept");
    assertThat(client.execute(Commands.increment("{b}order:count", 0)))
        .isBetween(
            countsByAcknowledgement.floorEntry(time).getValue(),
            countsByAcknowledgement.floorEntry(time.plusSeconds(1)).getValue() + 1);
    assertThat(client.execute(Commands.get("{b}order:kept")).orElseThrow())
        .asString(UTF_8)
        .isEqualTo("new");
    assertThat(client.execute(Commands.exists("{b}other"))).isFalse();
  }

  /** Group 0 is copied first and slowly, so that the slots leave group 1 before its copy starts. */
  @Test
  void exportHasTheSlotsThatMoveBetweenTwoCopies() throws Exception {
    State state = recordStateAfter(() -> moveSlots(1));
    byte[] binary = {(byte) 0xff, 0, '\n'};
    byte[] filler = new byte[4 << 20];
    new Random(1).nextBytes(filler);
    client.execute(Command.write("HSET".getBytes(UTF_8), binary, binary, binary));
    client.execute(Commands.set("{3}filler", filler));
    Path directory = clusters.createDirectory();
    try (Cli export =
        Cli.start(
            "export",
            "--config",
            configFile,
            "--directory",
            directory,
            "--parallel",
            1,
            "--rate",
            2)) {
      Conditions.waitUntil(
          "the first copy", () -> Files.exists(directory.resolve("snapshot/partial/group-0")));
      ExternalPrograms.runProgram("sh", "-c", "kill -STOP " + export.getProcess().pid());
      moveSlots(0);
      ExternalPrograms.runProgram("sh", "-c", "kill -CONT " + export.getProcess().pid());
      Cli.Result result = export.waitForExit();
      assertThat(result.exitCode()).as(result.toString()).isZero();
    }
    state.records().keySet().forEach(key -> client.execute(Commands.delete(key)));
    client.execute(Command.write("DEL".getBytes(UTF_8), binary));

    assertThat(
            Cli.assertSucceeds(
                "import", "--config", configFile, "--progress-directory", backups, directory))
        .contains((state.records().size() + 1) + " written, 0 deleted, 1 kept");

    assertSameRecords(FeedTraffic.readRecords(client), state.records(), false);
    assertThat(client.execute(Command.read("HGET".getBytes(UTF_8), binary, binary)))
        .isEqualTo(Reply.bulk(binary));
    Files.writeString(directory.resolve("group-1.jsonl"), "");
    assertThat(Cli.run("import", "--config", configFile, directory).errorOutput())
        .contains("group-1.jsonl has changed");
  }

  @Test
  void importChecksEveryLineFirstAndResumes() throws Exception {
    Path file = clusters.createDirectory().resolve("input.jsonl");
    String lines =
        IntStream.range(0, 400)
            .mapToObj(number ->
                "{\"kind\":\"set\",\"key\":\"k%d\",\"value\":\"%d\"}\r\n"
                    .formatted(number / 2, number))
            .collect(Collectors.joining());
    Object[] arguments = {
      "import",
      "--config",
      configFile,
      "--progress-directory",
      backups,
      "--overwrite",
      "--rate",
      100,
      file
    };
    Files.writeString(file, "\uFEFF" + lines + "\n{\"kind\":");
    assertThat(Cli.run(arguments).errorOutput()).contains("input.jsonl:402: invalid JSON");
    assertThat(client.execute(Commands.exists("k0"))).isFalse();

    Files.writeString(file, lines);
    try (Cli _ = Cli.start(arguments)) {
      Conditions.waitUntil("half of the import", () -> client.execute(Commands.exists("k100")));
    }
    client.execute(Commands.delete("k0"));
    client.execute(Commands.set("k1", "-1"));
    assertThat(Cli.run(arguments).errorOutput()).contains("input.jsonl:1 ", "no longer exists");
    Cli.assertSucceeds(Stream.concat(Stream.of(arguments), Stream.of("--keep-deleted")).toArray());

    // The deleted key stays deleted, and the modified key is not overwritten.
    assertThat(client.execute(Commands.exists("k0"))).isFalse();
    for (int number = 1; number < 200; number++) {
      assertThat(client.execute(Commands.increment("k" + number, 0)))
          .isEqualTo(number == 1 ? -1 : 2L * number + 1);
    }
    assertThat(backups).isEmptyDirectory();

    Files.writeString(
        file,
        IntStream.range(0, 50)
            .mapToObj(number ->
                "{\"kind\":\"%s\",\"key\":\"h\",\"base\":\"h\",\"fields\":{\"%d\":\"%d\",\"filler%3$d\":\"%4$s\"}}\n"
                    .formatted(
                        number == 0 ? "hash" : "hpatch",
                        number / 2,
                        number,
                        "x".repeat(number % 2 == 0 ? 200_000 : 0)))
            .collect(Collectors.joining()));
    Cli.assertSucceeds("import", "--config", configFile, "--progress-directory", backups, file);
    Map<String, byte[]> fields = client.execute(Commands.getFields("h"));
    assertThat(fields).hasSize(75);
    for (int name = 0; name < 25; name++) {
      assertThat(fields.get(Integer.toString(name)))
          .asString(UTF_8)
          .isEqualTo(Integer.toString(2 * name + 1));
    }
  }

  @Test
  void aTimeIsRestoredAfterWritesBeyondTheRetentionWithoutAnArchiver() throws Exception {
    Cli.Result result = restorePrefix(exceedRetentionWithoutArchiver(false));

    assertThat(result.exitCode()).as(result.toString()).isZero();
  }

  @Test
  @ExpectedToFail(
      value = "Only the archiver's last leader keeps the log for it, and only while it leads",
      withExceptions = AssertionError.class)
  void aTimeIsRestoredIfTheLeaderAlsoRestartsWithoutAnArchiver() throws Exception {
    Cli.Result result = restorePrefix(exceedRetentionWithoutArchiver(true));

    assertThat(result.exitCode()).as(result.toString()).isZero();
  }

  @Test
  @ExpectedToFail(
      value = "A leader keeps the log only for the sender of the last archive request",
      withExceptions = AssertionError.class)
  void aTimeIsRestoredIfAnotherArchiverKeptRunning() throws Exception {
    var _ = startArchiver(clusters, cluster, clusters.createDirectory());

    Cli.Result result = restorePrefix(exceedRetentionWithoutArchiver(false));

    assertThat(result.exitCode()).as(result.toString()).isZero();
  }

  /** Returns a time between the archiver's kill and the writes, and restarts the archiver. */
  private Instant exceedRetentionWithoutArchiver(boolean restartsLeader) throws Exception {
    startArchiver();
    archiver.getProcess().destroyForcibly().waitFor();
    if (restartsLeader) {
      MemberName leader = cluster.waitForLeader(GROUP);
      cluster.getProcess(leader).stop();
      cluster.start(leader);
      cluster.waitUntilHealthy();
    }
    Instant gapTime = Instant.now();
    client.execute(Commands.set("{b}order:1", "1"));
    for (int count = 0; count < 130; count++) {
      client.execute(Commands.set("{b}filler", new byte[4 << 20]));
    }
    startArchiver();
    return gapTime;
  }

  @Test
  void archiveContinuesFromANewBackupAfterTheLogIsGoneAndAGroupIsAdded() throws Exception {
    Instant gapTime = exceedRetentionWithoutArchiver(true);
    archiver.waitForOutput("Group 0: GAP");
    CheckedConsumer consumer = new CheckedConsumer(client, ChangeFeed.Start.NOW);
    cluster.addGroups(3);
    archiver.waitForOutput("Group 2: current");
    moveSlots(2);
    client.execute(Commands.set("{b}order:2", "2"));
    consumer.catchUp();
    assertThat(consumer.getRecords()).containsOnlyKeys("{b}order:2");
    Instant time = waitForNextSecond();
    List.of("{b}order:1", "{b}order:2").forEach(key -> client.execute(Commands.delete(key)));
    archiver.getProcess().destroyForcibly().waitFor();
    startArchiver();

    assertThat(restorePrefix(gapTime).errorOutput()).contains("does not cover", "are missing");
    assertThat(restorePrefix(time).toString()).contains("2 written");

    Path outdatedConfig =
        Files.copy(configFile, clusters.createDirectory().resolve(ClusterConfig.FILE_NAME));
    for (String name : List.of("secrets", "addresses")) {
      Files.createSymbolicLink(
          outdatedConfig.resolveSibling(name), configFile.resolveSibling(name).toAbsolutePath());
    }
    archiver.getProcess().destroyForcibly().waitFor();
    try (Cli outdated = Cli.start("archive", "--config", outdatedConfig, "--directory", backups)) {
      outdated.waitForOutput("Group 2: current");
    }

    Directories.deleteTree(backups.resolve("archive/group-2"));
    assertThat(
            Cli.run(
                    "export",
                    "--backup=" + backups,
                    "--time=" + time,
                    "--group=2",
                    "--directory=" + clusters.createDirectory())
                .errorOutput())
        .contains("the archive of group 2 does not cover");
  }

  @Test
  void writesThatAForcedRecoveryLostAreRestored() throws Exception {
    startArchiver();
    String cursor = client.openFeed(ChangeFeed.Start.NOW).getCursor();
    client.execute(Commands.set("{b}order:kept", "1"));
    List<MemberName> members = cluster.getLayout().getMembers(GROUP);
    MemberName survivor = cluster.waitForLeader(GROUP);
    cluster.getProcess(survivor).stop();
    client.execute(Commands.set("{b}order:lost", "2"));
    Instant time = Instant.now();
    archiver.getProcess().destroyForcibly().waitFor();
    startArchiver();
    List<MemberName> lostMembers = members.stream().filter(name -> !name.equals(survivor)).toList();
    cluster.kill(lostMembers);
    Instant outageTime = Instant.now().plusMillis(100);
    for (MemberName name : lostMembers) {
      cluster.getVolumes().attachVolume(name, cluster.getVolumes().createEmptyVolume(name));
    }
    cluster.start(members);
    cluster.waitUntil(GROUP, status -> status.advice().contains("force-recover"));
    Cli.assertSucceeds("force-recover", "--config", configFile, "--accept-data-loss");
    archiver.waitForOutput("Wrote backup-000002");
    assertThat(client.execute(Commands.exists("{b}order:lost"))).isFalse();

    assertThatThrownBy(
            () -> {
              try (ChangeFeed feed = client.resumeFeed(cursor)) {
                var _ = feed.poll(LocalCluster.TIMEOUT);
              }
            })
        .hasMessageStartingWith("CURSORINVALID");
    assertThat(restorePrefix(time).toString()).contains("1 written, 0 deleted, 1 kept");
    String refusal = restorePrefix(outageTime).errorOutput().strip();
    assertThat(refusal).contains("it ends at");
    Instant endTime = Instant.parse(refusal.replaceAll(".*groups cover \\S+ to ([^;]+).*", "$1"));
    assertThat(restorePrefix(endTime).toString()).contains("0 written, 0 deleted, 2 kept");
  }

  private void startArchiver() throws Exception {
    archiver = startArchiver(clusters, cluster, backups);
  }

  /** Returns once the archive of every group is current. */
  static Cli startArchiver(Clusters clusters, LocalCluster cluster, Path backups) throws Exception {
    Cli archiver =
        clusters.closeLater(
            Cli.start(
                "archive", "--config", cluster.getConfig().getFile(), "--directory", backups));
    cluster
        .getLayout()
        .getGroups()
        .forEach(group -> archiver.waitForOutput("Group " + group + ": current"));
    return archiver;
  }

  private State recordStateAfter(Callable<?> action) throws Exception {
    try (FeedTraffic traffic = new FeedTraffic(client)) {
      traffic.waitForWrites();
      action.call();
      traffic.waitForWrites();
    }
    return new State(waitForNextSecond(), FeedTraffic.readRecords(client));
  }

  /** Returns the present time a second later, which is the precision of a restore. */
  private static Instant waitForNextSecond() throws InterruptedException {
    Instant time = Instant.now();
    Thread.sleep(1000);
    return time;
  }

  private String moveSlots(int target) throws Exception {
    return Cli.assertSucceeds(
        "move-slots", "--config", configFile, "--slots", "3000-13000", "--to", target);
  }

  private SchedulerReport injectFault(FaultKind kind) throws Exception {
    var plan =
        FaultPlanner.create(cluster, 1)
            .planEvent(kind, cluster.waitForLeader(GROUP), Duration.ofMillis(500));
    SchedulerReport report = new Scheduler(cluster, _ -> {}).run(plan, LocalCluster.TIMEOUT);
    assertThat(report.problems()).isEmpty();
    return report;
  }

  private Cli.Result restorePrefix(Instant time) throws Exception {
    return Cli.run(
        "restore-records",
        "--config",
        configFile,
        "--backup",
        backups,
        "--time",
        time,
        "--prefix",
        "{b}order:");
  }

  private Cli.Result restoreVolume(ClusterConfig config, MemberName name, Path volume)
      throws Exception {
    return Cli.run(
        "restore-volume",
        "--config",
        config.getFile(),
        "--backup",
        backups,
        "--name",
        name,
        "--volume",
        volume);
  }

  private static void assertSameRecords(
      Map<String, MirroredRecord> actual,
      Map<String, MirroredRecord> expected,
      boolean comparesVersions) {
    assertThat(actual.keySet()).isNotEmpty().isEqualTo(expected.keySet());
    assertThat(expected.keySet())
        .as("differing keys")
        .filteredOn(key -> {
          MirroredRecord record = actual.get(key);
          long version = (comparesVersions ? record : expected.get(key)).version();
          return !expected
              .get(key)
              .equals(
                  new MirroredRecord(
                      version, record.expiryTime(), record.value(), record.fields()));
        })
        .isEmpty();
  }
}
