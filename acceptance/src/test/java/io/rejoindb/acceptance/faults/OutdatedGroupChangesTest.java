package io.rejoindb.acceptance.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.acceptance.fixture.Cli;
import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.acceptance.fixture.Conditions;
import io.rejoindb.acceptance.fixture.RespConnection;
import io.rejoindb.client.Commands;
import io.rejoindb.config.ClusterConfig;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.status.RecoveryObstacle;
import io.rejoindb.platform.disk.Directories;
import io.rejoindb.resp.Reply;
import io.rejoindb.testbed.cluster.LocalCluster;
import io.rejoindb.testbed.cluster.LocalOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A cluster grows from one group, whose machines then have the files from before the growth. */
@Execution(ExecutionMode.CONCURRENT)
class OutdatedGroupChangesTest {
  private static final ClusterLayout LAYOUT = new ClusterLayout("orders", 1, 3, 0);
  private static final GroupId FIRST_GROUP = new GroupId(0);
  private static final List<MemberName> FIRST_MEMBERS = LAYOUT.getMembers(FIRST_GROUP);
  private static final List<MemberName> ADDED_MEMBERS = LAYOUT.getMembers(new GroupId(1));
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(10);
  private static final String WATERMARK_FILE = "watermarks-added";

  /** In slot 3300. */
  private static final String KEY = "b";

  @RegisterExtension final Clusters clusters = new Clusters();
  private final Map<MemberName, Path> oldVolumes = new HashMap<>();
  private LocalCluster cluster;

  /** Starts processes with the copy of the configuration. */
  private LocalCluster outdated;

  @BeforeEach
  void copyMachinesAndAddGroup() throws Exception {
    cluster = clusters.start(clusters.create(LAYOUT, 0, Clusters.STABLE_LEADER));
    clusters.connect(cluster).execute(Commands.increment(KEY, 1));
    cluster.kill(FIRST_MEMBERS);
    Path directory = clusters.createDirectory();
    Directories.copyTree(cluster.getConfig().getFile().getParent(), directory.resolve("copy"));
    outdated =
        clusters.closeLater(
            LocalCluster.open(
                ClusterConfig.load(directory.resolve("copy").resolve(ClusterConfig.FILE_NAME)),
                LocalOptions.create(Cli.getLauncher(), directory)));
    for (MemberName name : FIRST_MEMBERS) {
      oldVolumes.put(
          name, cluster.getVolumes().copyIdleVolume(name, cluster.getVolumes().getVolume(name)));
    }
    cluster.start(FIRST_MEMBERS);
    cluster.addGroups(2);
  }

  @Test
  void noSlotMovesUntilTheFileIsCopiedAndNoRollbackUndoesTheMove() throws Exception {
    cluster.kill(FIRST_MEMBERS);
    cluster.kill(ADDED_MEMBERS);
    for (MemberName name : FIRST_MEMBERS) {
      // With a saved watermark of group 1, the group would not recover without group-changes.
      Files.deleteIfExists(cluster.getVolumes().getVolume(name).resolve(WATERMARK_FILE));
      outdated.startAt(
          name, cluster.getProcess(name).getAddress(), cluster.getVolumes().getVolume(name));
    }
    outdated.waitUntilHealthy();
    cluster.start(ADDED_MEMBERS);
    cluster.waitForLeader(new GroupId(1));
    Conditions.waitUntil(
        "the report of each member",
        () ->
            cluster.getAdmin().observeGroup(FIRST_GROUP).observations().stream()
                .allMatch(member -> String.valueOf(member.status()).contains("lacks group 1")));

    Cli.Result move = runCommand(cluster, "move-slots", "--slots=3300", "--to=1", "--timeout=3s");
    assertThat(move.errorOutput()).contains("group-changes lacks group 1");
    assertThat(runCommand(cluster, "status", "--check").exitCode()).isNotZero();
    assertThat(clusters.connect(cluster).execute(Commands.increment(KEY, 0))).isEqualTo(1);

    Files.copy(
        cluster.getConfig().findAddressFile().orElseThrow(),
        outdated.getConfig().findAddressFile().orElseThrow(),
        StandardCopyOption.REPLACE_EXISTING);
    Files.copy(
        cluster.getConfig().getGroupChangesFile(), outdated.getConfig().getGroupChangesFile());
    moveSlotAndWrite();
    outdated.kill(FIRST_MEMBERS);
    startOutdatedMachines();

    cluster.waitUntil(
        FIRST_GROUP, status -> status.obstacle() == RecoveryObstacle.Kind.BEHIND_WATERMARK);
    assertThat(FIRST_MEMBERS).noneMatch(name -> outdated.getProcess(name).hasLoggedEvent("PROVEN"));
  }

  @Test
  void rolledBackGroupStopsOnceItsObserversReachIt() throws Exception {
    moveSlotAndWrite();
    cluster.killAll();
    startOutdatedMachines();
    outdated.waitUntilHealthy();

    cluster.start(ADDED_MEMBERS);

    assertFirstGroupStops();
    cluster.waitUntil(FIRST_GROUP, status -> status.obstacle() == RecoveryObstacle.Kind.DIVERGED);
  }

  @Test
  void forcedGroupStopsOnceItHearsOfAnotherOwnerAndKeepsItsCopy() throws Exception {
    forceFirstGroupAlone();

    cluster.start(ADDED_MEMBERS);

    assertFirstGroupStops();
    outdated.stopAll();
    for (MemberName name : FIRST_MEMBERS) {
      cluster.startAt(name, cluster.getProcess(name).getAddress(), oldVolumes.get(name));
    }
    cluster.waitUntil(
        FIRST_GROUP, status -> status.obstacle() == RecoveryObstacle.Kind.BEHIND_WATERMARK);
    assertThat(
            runCommand(cluster, "force-recover", "--group=0", "--accept-data-loss").errorOutput())
        .contains("group 0 has a copy of slots 3300", "--discard-copy");
    assertThat(runCommand(cluster, "assign-slots", "--discard-copy=0").exitCode()).isZero();
    assertThat(clusters.connect(cluster).execute(Commands.increment(KEY, 1))).isEqualTo(3);
  }

  @Test
  @ExpectedToFail(
      value = "Its volumes and files equal those of a cluster that has never grown",
      withExceptions = AssertionError.class)
  void forcedGroupServesNoMovedSlotBeforeAnyContact() throws Exception {
    forceFirstGroupAlone();

    assertThat(isKeyServedByFirstGroup()).isFalse();
  }

  @Test
  void memberWithTheCurrentFileJoinsNoRecoveryWithoutObservers() throws Exception {
    moveSlotAndWrite();
    cluster.killAll();

    startWithOneCurrentFile(oldVolumes);

    cluster.waitUntil(
        FIRST_GROUP, status -> status.obstacle() == RecoveryObstacle.Kind.WAITING_FOR_OBSERVERS);
    cluster.start(ADDED_MEMBERS);
    Conditions.waitUntil(
        "the refusal of the member with the file",
        () ->
            cluster.getAdmin().observeGroup(FIRST_GROUP).getResponders().stream()
                .map(member -> member.core().obstacle())
                .anyMatch(obstacle ->
                    obstacle != null && obstacle.kind() == RecoveryObstacle.Kind.BEHIND_WATERMARK));
    assertThat(FIRST_MEMBERS.subList(0, 2))
        .noneMatch(name -> outdated.getProcess(name).hasLoggedEvent("PROVEN"));
    assertThat(cluster.getProcess(FIRST_MEMBERS.getLast()).hasLoggedEvent("PROVEN")).isFalse();
  }

  @Test
  void groupRecoversIfOnlyAMemberWithAShorterLogHasTheFile() throws Exception {
    Map<MemberName, Path> volumes = new HashMap<>();
    for (MemberName name : FIRST_MEMBERS) {
      Path volume = cluster.getVolumes().getVolume(name);
      Conditions.waitUntil(
          "a saved watermark of group 1", () -> Files.exists(volume.resolve(WATERMARK_FILE)));
      volumes.put(name, volume);
    }
    cluster.kill(List.of(FIRST_MEMBERS.getLast()));
    clusters.connect(cluster).execute(Commands.increment(KEY, 1));
    cluster.kill(FIRST_MEMBERS);

    startWithOneCurrentFile(volumes);

    Awaitility.await().atMost(LocalCluster.TIMEOUT).until(this::isFirstGroupAvailable);
  }

  /** Gives the current files only to the last member. */
  private void startWithOneCurrentFile(Map<MemberName, Path> volumes) throws Exception {
    for (MemberName name : FIRST_MEMBERS) {
      (name.equals(FIRST_MEMBERS.getLast()) ? cluster : outdated)
          .startAt(name, cluster.getProcess(name).getAddress(), volumes.get(name));
    }
  }

  private boolean isFirstGroupAvailable() {
    return cluster.waitUntil(FIRST_GROUP, _ -> true).available();
  }

  private void forceFirstGroupAlone() throws Exception {
    moveSlotAndWrite();
    cluster.killAll();
    for (MemberName name : FIRST_MEMBERS.subList(1, FIRST_MEMBERS.size())) {
      oldVolumes.put(name, cluster.getVolumes().createEmptyVolume(name));
    }
    startOutdatedMachines();
    outdated.waitUntilVolumesOpen();
    Cli.Result result = runCommand(outdated, "force-recover", "--group=0", "--accept-data-loss");
    assertThat(result.exitCode()).as(result.toString()).isZero();
  }

  private void moveSlotAndWrite() throws Exception {
    Cli.Result result = runCommand(cluster, "move-slots", "--slots=3300", "--to=1");
    assertThat(result.exitCode()).as(result.toString()).isZero();
    assertThat(clusters.connect(cluster).execute(Commands.increment(KEY, 1))).isEqualTo(2);
  }

  private void startOutdatedMachines() throws Exception {
    for (MemberName name : FIRST_MEMBERS) {
      outdated.startAt(name, cluster.getProcess(name).getAddress(), oldVolumes.get(name));
    }
  }

  private void assertFirstGroupStops() {
    cluster.waitForLeader(new GroupId(1));
    Awaitility.await().atMost(STOP_TIMEOUT).until(() -> !isKeyServedByFirstGroup());
  }

  private boolean isKeyServedByFirstGroup() throws IOException {
    for (MemberName name : FIRST_MEMBERS) {
      try (RespConnection connection = new RespConnection(outdated.getProcess(name).getAddress())) {
        if (!(connection.call("GET", KEY) instanceof Reply.SimpleError)) {
          return true;
        }
      }
    }
    return false;
  }

  private static Cli.Result runCommand(LocalCluster target, String... arguments) throws Exception {
    return Cli.run(
        Stream.concat(Stream.of(arguments), Stream.of("--config", target.getConfig().getFile()))
            .toArray());
  }
}
