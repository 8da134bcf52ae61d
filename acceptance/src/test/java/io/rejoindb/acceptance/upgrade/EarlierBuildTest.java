package io.rejoindb.acceptance.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.acceptance.fixture.Cli;
import io.rejoindb.acceptance.fixture.ClockFaults;
import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.acceptance.fixture.Conditions;
import io.rejoindb.acceptance.fixture.ExternalPrograms;
import io.rejoindb.acceptance.fixture.PipelinedWriters;
import io.rejoindb.acceptance.fixture.RespConnection;
import io.rejoindb.acceptance.fixture.SyncFaults;
import io.rejoindb.admin.HttpTransport;
import io.rejoindb.admin.Poller;
import io.rejoindb.admin.operation.LeaderMover;
import io.rejoindb.admin.protocol.Endpoints;
import io.rejoindb.client.Commands;
import io.rejoindb.client.RejoinClient;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.resp.Reply;
import io.rejoindb.testbed.cluster.Launcher;
import io.rejoindb.testbed.cluster.LocalCluster;
import io.rejoindb.testbed.cluster.ServerProcess;
import io.rejoindb.testbed.cluster.Volumes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Mixes this build with the one that {@code REJOINDB_EARLIER_LAUNCHER} names. */
@EnabledIfEnvironmentVariable(named = RollingUpgradeTest.LAUNCHER_VARIABLE, matches = ".+")
@Execution(ExecutionMode.CONCURRENT)
class EarlierBuildTest {
  private static final GroupId GROUP = new GroupId(0);
  private static final Duration FLUSH_DELAY = Duration.ofSeconds(10);
  private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(2);

  @RegisterExtension final Clusters clusters = new Clusters();
  private final Path earlierLauncher = Path.of(System.getenv(RollingUpgradeTest.LAUNCHER_VARIABLE));
  private Path launcherLink;

  @Test
  void volumesWithoutReplicatedSettingsRefuseAnotherGroupCount() throws Exception {
    LocalCluster cluster = startCluster(earlierLauncher, 2);
    RejoinClient client = clusters.connect(cluster);
    client.execute(Commands.increment("c", 1)); // Slot 7365
    MemberName name = cluster.getLayout().getMemberName(GROUP, 0);
    Path watermarkFile = cluster.getVolumes().getVolume(name).resolve("watermarks");
    Conditions.waitUntil("a saved watermark", () -> Files.exists(watermarkFile));
    SampleVolumesTest.assertDigestsAgree(cluster); // Every member has then applied the key.
    cluster.stopAll();

    selectLauncher(Cli.getLauncher().script());
    Path configFile = cluster.getConfig().getFile();
    String originalText = Files.readString(configFile);
    for (var edit : Map.of(1, "a watermark of group 1", 3, "a key in slot 7365").entrySet()) {
      Files.writeString(
          configFile, originalText.replace("groups = 2", "groups = " + edit.getKey()));
      assertExits(cluster.start(name), 2, edit.getValue());
    }
    Files.writeString(configFile, originalText);
    cluster.startAll();
    assertThat(client.execute(Commands.increment("c", 1))).isEqualTo(2);
  }

  @Test
  void earlierBuildOnAnEmptyVolumeExitsAndResumesOnceUpgraded() throws Exception {
    LocalCluster cluster = startCluster(Cli.getLauncher().script(), 1);
    MemberName name = cluster.getLayout().getMemberName(GROUP, 1);
    cluster.getProcess(name).stop();
    cluster.getVolumes().attachVolume(name, cluster.getVolumes().createEmptyVolume(name));

    selectLauncher(earlierLauncher);
    assertExits(cluster.start(name), ServerProcess.EXIT_VOLUME_FAILED, "versions up to 2");
    selectLauncher(Cli.getLauncher().script());
    cluster.start(name);
    cluster.waitUntilHealthy();
    SampleVolumesTest.assertReplicasAgree(cluster);
  }

  /** The writes fill the memtable, so a leader that applied them would flush ahead of its log. */
  @Test
  void earlierBuildOpensTheVolumeOfALeaderThatCrashedWithAStalledLog() throws Exception {
    launcherLink = clusters.createDirectory().resolve("rejoindb");
    selectLauncher(earlierLauncher);
    SyncFaults faults = new SyncFaults(clusters.createDirectory(), new Launcher(launcherLink));
    LocalCluster cluster = startCluster(faults.getLauncher(), 1);
    cluster.stopAll();
    selectLauncher(Cli.getLauncher().script());
    cluster.startAll();
    cluster.waitUntilHealthy();
    MemberName name = cluster.waitForLeader(GROUP);
    RejoinClient client = clusters.connect(cluster);
    byte[] value = new byte[1_000_000];
    new Random(1).nextBytes(value);
    int keyCount = 30;

    for (int index = 0; index < keyCount; index++) {
      if (index == keyCount / 3) {
        faults.blockLogWrites(cluster.getProcess(name));
      }
      client.execute(Commands.set("key" + index, value));
    }
    Thread.sleep(FLUSH_DELAY);
    cluster.getProcess(name).kill();
    selectLauncher(earlierLauncher);
    ServerProcess downgraded = cluster.start(name);

    downgraded.waitForEvent("PROVEN", LocalCluster.TIMEOUT);
    assertThat(downgraded.readLog()).doesNotContain("VOLUME_CORRUPT");
    for (int index = 0; index < keyCount; index++) {
      assertThat(client.execute(Commands.get("key" + index)).orElseThrow()).isEqualTo(value);
    }
  }

  @Test
  void nothingIsMirroredOrForwardedToAnEarlierBuild() throws Exception {
    LocalCluster cluster = startCluster(earlierLauncher, 1);
    MemberName name = cluster.getLayout().getMemberName(GROUP, 1);
    MemberName successor = cluster.getLayout().getMemberName(GROUP, 2);
    cluster.getProcess(name).stop();
    selectLauncher(Cli.getLauncher().script());
    Address address = cluster.start(name).getAddress();
    cluster.waitUntilHealthy();
    LeaderMover mover = new LeaderMover(cluster.getAdmin());
    mover.moveLeaderTo(name, new Poller(LocalCluster.TIMEOUT, _ -> {}));
    clusters.startLoad(cluster).waitForWrites();
    PipelinedWriters writers = new PipelinedWriters(address, clusters.connect(cluster));

    mover.moveLeaderTo(successor, new Poller(LocalCluster.TIMEOUT, _ -> {}));

    assertThat(writers.verify()).containsOnly("MOVED");
    var request = new HttpTransport.Request(Endpoints.METRICS, null, null, LocalCluster.TIMEOUT);
    assertThat(new HttpTransport(cluster.getConfig()).send(name, address, request).body())
        .containsPattern("requests_mirrored_total.* 0\\.0")
        .containsPattern("requests_forwarded_total.* 0\\.0");
  }

  @Test
  @ExpectedToFail(
      value = "The client of 0.1.0 takes the index of a slot range for the id of its group",
      withExceptions = AssertionError.class)
  void earlierClientWritesAfterASlotMove() throws Exception {
    LocalCluster cluster = startCluster(Cli.getLauncher().script(), 2);
    if (!runEarlierClient(cluster)) {
      throw new IllegalStateException("the earlier client fails before any move");
    }

    Cli.Result move =
        Cli.run("move-slots", "--config", cluster.getConfig().getFile(), "--slots=0-99", "--to=1");
    if (move.exitCode() != 0) {
      throw new IllegalStateException("the move failed: " + move);
    }

    assertThat(runEarlierClient(cluster)).isTrue();
  }

  /** The witness has a write that no data volume has. Only the earlier build has the best log. */
  @Test
  @ExpectedToFail(
      value = "A coordinator on an earlier build does not wait for the witness",
      withExceptions = AssertionError.class)
  void mixedBuildsWaitForTheWitnessBeforeRecoveringFromCopies() throws Exception {
    launcherLink = clusters.createDirectory().resolve("rejoindb");
    selectLauncher(earlierLauncher);
    Map<String, Object> settings = new HashMap<>(Clusters.STABLE_LEADER);
    settings.put("timing.witness_delay", "10m");
    ClusterLayout layout = new ClusterLayout("orders", 1, 3, 1);
    LocalCluster cluster =
        clusters.start(clusters.create(layout, 0, settings, new Launcher(launcherLink)));
    RejoinClient client = clusters.connect(cluster);
    List<MemberName> holders = layout.getMembers(GROUP).subList(0, 2);
    MemberName laggingMember = layout.getMembers(GROUP).getLast();
    cluster.getProcess(laggingMember).stop();
    client.execute(Commands.increment("b", 1));
    Volumes volumes = cluster.getVolumes();
    for (MemberName holder : holders) {
      volumes.attachVolume(holder, volumes.copyVolume(cluster.getProcess(holder)));
    }
    client.execute(Commands.increment("b", 1));
    cluster.killAll();

    selectLauncher(Cli.getLauncher().script());
    cluster.start(laggingMember).waitForEvent("GENERATION_OPENED", LocalCluster.TIMEOUT);
    selectLauncher(earlierLauncher);
    cluster.start(holders);

    Instant endTime = Instant.now().plus(RECOVERY_TIMEOUT);
    while (Instant.now().isBefore(endTime)) {
      assertThat(cluster.getAdmin().getGroupStatus(GROUP).available())
          .as("the group serves without the second increment")
          .isFalse();
      Thread.sleep(200);
    }
  }

  @Test
  @ExpectedToFail(
      value = "A leader of 0.1.0 trusts its own clock",
      withExceptions = AssertionError.class)
  void wrongClockOfAnEarlierLeaderExpiresNoKeyDuringAnUpgrade() throws Exception {
    launcherLink = clusters.createDirectory().resolve("rejoindb");
    selectLauncher(earlierLauncher);
    ClockFaults faults = new ClockFaults(clusters.createDirectory(), new Launcher(launcherLink));
    LocalCluster cluster = startCluster(faults.getLauncher(), 1);
    List<MemberName> names = cluster.getLocalNames();
    selectLauncher(Cli.getLauncher().script());
    for (MemberName name : names.subList(1, 3)) {
      cluster.getProcess(name).stop();
      cluster.start(name);
      cluster.waitUntilHealthy();
    }
    callAsLeader(cluster, names.getFirst(), "SET", "order", "v", "EX", "1800");

    faults.setSkew(names.getFirst(), Duration.ofHours(1));

    assertThat(callAsLeader(cluster, names.getFirst(), "GET", "order")).isEqualTo(Reply.bulk("v"));
  }

  /** Makes {@code name} the leader, and repeats that and the request after an error reply. */
  private static Reply callAsLeader(LocalCluster cluster, MemberName name, String... arguments)
      throws IOException {
    Poller poller = new Poller(LocalCluster.TIMEOUT, _ -> {});
    while (true) {
      new LeaderMover(cluster.getAdmin()).moveLeaderTo(name, poller);
      try (RespConnection connection = new RespConnection(cluster.getProcess(name).getAddress())) {
        Reply reply = connection.call(arguments);
        if (!(reply instanceof Reply.SimpleError)) {
          return reply;
        }
        poller.waitFor("another reply than " + reply);
      }
    }
  }

  /** Returns whether the Java client of the earlier build can write to the last slot range. */
  private boolean runEarlierClient(LocalCluster cluster) throws IOException {
    Path source = clusters.createDirectory().resolve("Increment.java");
    Files.writeString(
        source,
        """
        import io.rejoindb.client.*;

        void main(String[] seeds) {
          try (RejoinClient client = RejoinClient.builder().seeds(seeds).build()) {
            client.execute(Commands.increment("a", 1));
          }
        }
        """);
    return ExternalPrograms.runProgram(
        Path.of(System.getProperty("java.home"), "bin", "java"),
        "-cp",
        earlierLauncher.toRealPath().resolveSibling("lib") + "/*",
        source,
        cluster.getProcess(cluster.waitForLeader(GROUP)).getAddress());
  }

  private LocalCluster startCluster(Path launcher, int groupCount) throws Exception {
    launcherLink = clusters.createDirectory().resolve("rejoindb");
    selectLauncher(launcher);
    return startCluster(new Launcher(launcherLink), groupCount);
  }

  private LocalCluster startCluster(Launcher launcher, int groupCount) throws Exception {
    ClusterLayout layout = new ClusterLayout("orders", groupCount, 3, 0);
    return clusters.start(clusters.create(layout, 0, Clusters.STABLE_LEADER, launcher));
  }

  private void selectLauncher(Path launcher) throws IOException {
    Files.deleteIfExists(launcherLink);
    Files.createSymbolicLink(launcherLink, launcher.toRealPath());
  }

  private static void assertExits(ServerProcess process, int expectedCode, String expectedText)
      throws Exception {
    process.expectExit();
    assertThat(process.waitForExit(LocalCluster.TIMEOUT)).isEqualTo(expectedCode);
    assertThat(process.readLog()).contains(expectedText);
  }
}
