package io.rejoindb.admin.operation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rejoindb.admin.FakeCluster;
import io.rejoindb.admin.FakeProcess;
import io.rejoindb.admin.protocol.ProcessStatus;
import io.rejoindb.admin.status.GroupStatus;
import io.rejoindb.admin.status.Problem;
import io.rejoindb.admin.status.StatusFailure;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.status.RecoveryObstacle;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What {@code force-recover} waits for, and when {@code status} advises it. */
class ForcedRecoveryTest {
  private static final GroupId GROUP = new GroupId(0);

  @TempDir Path directory;
  private FakeCluster cluster;

  @BeforeEach
  void restartGroup() throws IOException {
    cluster = FakeCluster.createHealthy(directory, 1);
    cluster.setLeader(GROUP, null);
    cluster.getProcesses(GROUP).forEach(FakeProcess::restart);
    setObstacle(RecoveryObstacle.Kind.TOO_FEW_MATCHING_VOLUMES);
  }

  @ParameterizedTest
  @EnumSource(names = {"TOO_FEW_MATCHING_VOLUMES", "BEHIND_WATERMARK"})
  void neitherAdvisesNorForcesWhileIntactVolumesMayBeDown(RecoveryObstacle.Kind kind) {
    setObstacle(kind);
    wipeMembers(3, 4);
    getMember(2).running = false;

    GroupStatus status = cluster.client.getGroupStatus(GROUP);
    assertThat(status.advice())
        .startsWith("Start, resume or reconnect orders-0-2")
        .doesNotContain("force-recover");
    assertThat(status.waitingFor()).containsExactly(getMember(2).name);
    assertThat(new ForcedRecovery(cluster.client, Set.of()).findEligibleGroups()).isEmpty();
    assertNotForced("orders-0-2, which may have the best log");
    assertThat(recoverGroup("orders-0-2")).contains("serves a new history");
  }

  @Test
  void doesNotAdviseItWhileAMemberThatOnlyTheAddressFileListsIsDown() {
    wipeMembers(2, 3, 4);
    FakeProcess added = cluster.startUnlistedProcess(new MemberName("orders-0-5"));
    cluster.readAddresses().put(added.name, added.address);
    added.running = false;

    assertThat(cluster.client.getGroupStatus(GROUP).advice())
        .contains("orders-0-5")
        .doesNotContain("force-recover");
  }

  @Test
  void advisesAndForcesOnceEveryVolumeIsSeen() {
    wipeMembers(2, 3, 4);

    assertThat(cluster.client.getGroupStatus(GROUP).advice()).contains("force-recover");
    assertThat(new ForcedRecovery(cluster.client, Set.of()).findEligibleGroups()).contains(GROUP);
    assertThat(recoverGroup()).contains("serves a new history");
  }

  @Test
  void doesNotForceAGroupWhoseMajorityMatchesOnAnOutdatedObstacle() {
    wipeMembers(3, 4);
    assertNotForced("not known to need a forced recovery");
  }

  @Test
  void ignoresTheWatermarkObstacleOfAShorterLog() {
    setObstacle(RecoveryObstacle.Kind.BEHIND_WATERMARK);
    getMember(1).lastIndex++;
    getMember(1).obstacle = null;
    assertNotForced("not known to need a forced recovery");
  }

  @ParameterizedTest
  @EnumSource(names = {"WAITING_FOR_LOCK", "REFUSED"})
  void waitsForARunningMemberThatShowsNoVolume(ProcessStatus.State state) {
    wipeMembers(2, 3, 4);
    getMember(1).state = state;

    assertNotForced("orders-0-1, which may have the best log");
    assertThat(recoverGroup("orders-0-1")).contains("[orders-0-1] reported no log");
  }

  @ParameterizedTest
  @EnumSource(names = {"NO_ANSWER", "UNRESOLVED"})
  void waitsForASilentMember(StatusFailure.Kind kind) {
    wipeMembers(2, 3, 4);
    getMember(1).failureKind = kind;
    assertNotForced("orders-0-1, which may have the best log");
  }

  @Test
  void waitsForAStoppedMemberEvenIfItsVolumeCouldNotCompleteAMajority() {
    wipeMembers(2, 3, 4);
    getMember(1).running = false;

    assertNotForced("orders-0-1, which may have the best log");
    assertThat(new ForcedRecovery(cluster.client, Set.of(getMember(1).name)).findEligibleGroups())
        .contains(GROUP);
  }

  @Test
  void doesNotForceAGroupThatNeedsOnlyADeclaration() {
    setObstacle(RecoveryObstacle.Kind.WAITING_FOR_MEMBERS);
    getMember(2).running = false;

    assertThatThrownBy(() -> recoverGroup("orders-0-2")).hasMessageContaining("declare-lost");
    assertThat(cluster.sentActions).isEmpty();
  }

  @Test
  void statusListsEveryHistoryWithItsHolders() {
    getMember(0).history = getMember(0).history.advanceToEpoch(1, new Random(1));
    getMember(0).lastIndex = 7;
    getMember(0).obstacle =
        new RecoveryObstacle(RecoveryObstacle.Kind.OTHER_HISTORY, List.of(getMember(2).name), "");

    assertThat(cluster.client.getGroupStatus(GROUP).reason())
        .contains("epoch 1 with a log up to index 7 on orders-0-0;")
        .contains("index 100000 on orders-0-1, orders-0-2, orders-0-3, orders-0-4");
  }

  @Test
  void waitsForALogCopy() {
    wipeMembers(1, 2, 3, 4);
    getMember(0).snapshotCopy = new ProcessStatus.SnapshotCopy(getMember(1).name, 1, 2);
    assertNotForced("orders-0-0 to finish copying");
  }

  @Test
  void refusesAGroupThatMayBeServing() {
    cluster.getProcesses(GROUP).forEach(process -> process.obstacle = null);
    getMember(0).failureKind = StatusFailure.Kind.NO_ANSWER;
    assertNotForced("is unknown, and it may be serving");
  }

  @Test
  void forcesNothingAfterAMemberHasHeardFromALeader() {
    getMember(1).heardLeader = getMember(0).name;
    AtomicInteger roundCount = new AtomicInteger();
    cluster.onObserve =
        name -> {
          if (name.equals(getMember(1).name) && roundCount.incrementAndGet() == 2) {
            getMember(1).heardLeader = null;
            wipeMembers(2, 3, 4);
          }
        };
    ForcedRecovery recovery = new ForcedRecovery(cluster.client, Set.of());

    assertThatThrownBy(() -> recovery.recoverGroups(List.of(GROUP), Duration.ofSeconds(1), _ -> {}))
        .hasMessageContaining("timed out");
    assertThat(cluster.sentActions).isEmpty();
  }

  @Test
  void reportsNoLossIfTheReplicaCancelsTheForcedRecovery() {
    wipeMembers(2, 3, 4);
    cluster.cancelsForcedRecovery = true;

    assertThat(
            new ForcedRecovery(cluster.client, Set.of())
                .recoverGroups(List.of(GROUP), Duration.ofMinutes(1), _ -> {})
                .getFirst()
                .detail())
        .contains("nothing was changed");
  }

  @Test
  void statusListsAMemberThatWaitsForALockAndDoesNotAdviseToStartIt() {
    cluster.loseQuorum(GROUP, "orders-0-2");
    getMember(2).running = true;
    getMember(2).state = ProcessStatus.State.WAITING_FOR_LOCK;

    assertThat(cluster.client.getGroupStatus(GROUP).advice()).doesNotContain("Start, resume");
    assertThat(cluster.client.getStatus().problems())
        .anyMatch(problem -> problem.reason().contains("waits for a volume's lock"));
  }

  @Test
  void statusCallsNoMemberSlowForTheSilenceOfTheOthers() {
    cluster.reportSlowSyncs("orders-0-0", 2);
    IntStream.of(2, 3, 4)
        .forEach(index -> getMember(index).failureKind = StatusFailure.Kind.NO_ANSWER);

    assertThat(cluster.client.getStatus().problems())
        .extracting(Problem::kind)
        .doesNotContain(Problem.Kind.SLOW);
  }

  private FakeProcess getMember(int index) {
    return cluster.getProcess("orders-0-" + index);
  }

  private void wipeMembers(int... indexes) {
    for (int index : indexes) {
      getMember(index).wipe();
      getMember(index).obstacle =
          new RecoveryObstacle(RecoveryObstacle.Kind.NO_MEMBERSHIP, List.of(), "");
    }
  }

  private void setObstacle(RecoveryObstacle.Kind kind) {
    cluster
        .getProcesses(GROUP)
        .forEach(process -> process.obstacle = new RecoveryObstacle(kind, List.of(), ""));
  }

  private void assertNotForced(String expectedMessage) {
    assertThatThrownBy(this::recoverGroup).hasMessageContaining(expectedMessage);
    assertThat(cluster.sentActions).isEmpty();
  }

  private String recoverGroup(String... lostNames) {
    Set<MemberName> lost = Stream.of(lostNames).map(MemberName::new).collect(Collectors.toSet());
    return new ForcedRecovery(cluster.client, lost)
        .recoverGroups(List.of(GROUP), Duration.ZERO, _ -> {})
        .getFirst()
        .detail();
  }
}
