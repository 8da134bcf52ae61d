package io.rejoindb.admin.operation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rejoindb.admin.FakeCluster;
import io.rejoindb.admin.FakeProcess;
import io.rejoindb.admin.protocol.AdminAction;
import io.rejoindb.admin.protocol.ForeignVolume;
import io.rejoindb.admin.protocol.ProcessStatus;
import io.rejoindb.admin.protocol.SlotUsageReport;
import io.rejoindb.admin.status.GroupStatus;
import io.rejoindb.admin.status.Problem;
import io.rejoindb.admin.status.StatusFailure;
import io.rejoindb.consensus.model.ClusterId;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.MemberKind;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Membership;
import io.rejoindb.consensus.model.RequiredLog;
import io.rejoindb.consensus.model.Seat;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.consensus.model.VolumeOffer;
import io.rejoindb.consensus.status.RecoveryObstacle;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What {@code force-recover} waits for, and when {@code status} advises it. */
class ForcedRecoveryTest {
  private static final GroupId GROUP = new GroupId(0);

  @TempDir Path directory;
  private FakeCluster cluster;

  @BeforeEach
  void restartGroup() throws IOException {
    restartGroup(1);
  }

  private void restartGroup(int groupCount) throws IOException {
    cluster =
        FakeCluster.createHealthy(Files.createTempDirectory(directory, "cluster"), groupCount);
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

  @ParameterizedTest(name = "has an address: {0}")
  @ValueSource(booleans = {true, false})
  void waitsForAStoppedSuccessorThatOnlyGossipNames(boolean hasAddress) {
    wipeMembers(2, 3, 4);
    MemberName successor = new MemberName("orders-0-5");
    if (hasAddress) {
      cluster.startUnlistedProcess(successor).running = false;
    }
    cluster.slotUsage = new SlotUsageReport(1, List.of(), List.of(successor));

    assertThat(cluster.client.getStatus().groups().getFirst().advice())
        .contains("orders-0-5")
        .doesNotContain("force-recover");
    assertNotForced("orders-0-5, which may have the best log");
    assertThat(recoverGroup("orders-0-5")).contains("serves a new history");
  }

  @Test
  void waitsForAStoppedSuccessorThatOnlyTheAddressFileOfAReplicaLists() {
    wipeMembers(2, 3, 4);
    getMember(3).addedMembers = List.of(new MemberName("orders-0-5"));

    assertNotForced("orders-0-5, which may have the best log");
  }

  @Test
  void statusFindsARenamedGroupWithoutALeaderThroughAnotherGroup() throws IOException {
    restartGroupBesideAnother();
    cluster.getProcesses(GROUP).forEach(process -> process.running = false);
    FakeProcess successor = cluster.startUnlistedProcess(new MemberName("orders-0-5"));
    successor.history = getMember(0).history;
    successor.membership =
        getMember(0)
            .membership
            .replaceSeat(getMember(0).name, Seat.createAbsent(successor.name, MemberKind.DATA));
    successor.obstacle =
        new RecoveryObstacle(
            RecoveryObstacle.Kind.WAITING_FOR_MEMBERS, List.of(getMember(1).name), "");
    cluster.slotUsage = new SlotUsageReport(2, List.of(), List.of(successor.name));

    assertThat(cluster.client.getStatus().groups().getFirst().reason())
        .startsWith("It waits for orders-0-1");
  }

  @ParameterizedTest
  @EnumSource(names = {"WAITING_FOR_LOCK", "REFUSED"})
  void waitsForAPossibleDonorInAnotherGroup(ProcessStatus.State state) throws IOException {
    FakeProcess donor = restartGroupBesideAnother();
    donor.state = state;
    donor.offer = new VolumeOffer(getMember(2).name, false);

    assertNotForced("orders-1-1 to show the attached volume");
    assertThat(recoverGroup("orders-1-1")).contains("serves a new history");
  }

  @Test
  void waitsForARefusedVolumeThatIsNotOffered() throws IOException {
    FakeProcess donor = restartGroupBesideAnother();
    donor.state = ProcessStatus.State.REFUSED;
    donor.detail = "the volume belongs to member orders-0-2";

    assertNotForced("orders-1-1 refuses and does not offer (" + donor.detail + ")");
    assertThat(recoverGroup("orders-1-1")).contains("serves a new history");
  }

  @Test
  void waitsForARefusedVolumeOfAWitness() {
    FakeProcess witness = refuseVolumeOfWitness(null);
    assertNotForced("--lost-member orders-witness-0 to recover without it");

    witness.foreignVolume = new ForeignVolume(cluster.config.getClusterId(), GROUP, null);
    assertNotForced("orders-witness-0 refuses and does not offer");
    assertThat(recoverGroup("orders-witness-0")).contains("serves a new history");
  }

  @Test
  void doesNotWaitForAVolumeThatBelongsToAWitness() {
    refuseVolumeOfWitness(new ForeignVolume(cluster.config.getClusterId(), null, null));

    assertThat(recoverGroup()).contains("serves a new history");
  }

  @Test
  void doesNotWaitForAVolumeOfAnotherCluster() {
    refuseVolumeOfWitness(new ForeignVolume(new ClusterId(new UUID(1, 1)), GROUP, null));

    assertThat(recoverGroup()).contains("serves a new history");
  }

  @Test
  void waitsForAStoppedWitness() {
    wipeMembers(2, 3, 4);
    cluster.stopProcess("orders-witness-0");

    assertNotForced("for orders-witness-0 to show the attached volume");
    assertThat(recoverGroup("orders-witness-0")).contains("serves a new history");
  }

  @ParameterizedTest(name = "offered up to {0}, set aside up to {1}")
  @CsvSource({"7, 100001, true", "7, , true", "7, 100000, false", "100001, 100001, false"})
  void waitsForASetAsideLogOnADonorIfItMayBeTheLatest(
      long offeredIndex, Long setAsideIndex, boolean isAwaited) {
    History history = getMember(0).history;
    var setAside =
        new ProcessStatus.SetAsideLog(
            history.id(), setAsideIndex == null ? null : createPosition(setAsideIndex), true, null);
    var logs =
        new ForeignVolume.Logs(history, createPosition(offeredIndex), setAside, List.of(), false);
    FakeProcess donor =
        refuseVolumeOfWitness(new ForeignVolume(cluster.config.getClusterId(), GROUP, logs));
    donor.offer = new VolumeOffer(getMember(2).name, true);

    if (isAwaited) {
      assertNotForced("set-aside data that orders-witness-0 refuses");
    }
    assertThat(isAwaited ? recoverGroup("orders-witness-0") : recoverGroup())
        .contains("serves a new history");
  }

  @ParameterizedTest(name = "readmitted by the log of the {0}, set aside up to {1}")
  @CsvSource({"source, , false", "donor, , false", "source, 100001, true", "donor, 100001, true"})
  void waitsForAReadmittedVolumeOnlyIfItsSetAsideLogIsKnownToBeLater(
      String logHolder, Long setAsideIndex, boolean isAwaited) {
    FakeProcess owner = getMember(2);
    LogPosition end = setAsideIndex == null ? null : createPosition(setAsideIndex);
    boolean isAdmittedByOwnLog = logHolder.equals("donor");
    var logs =
        new ForeignVolume.Logs(
            owner.history,
            createPosition(7),
            new ProcessStatus.SetAsideLog(owner.history.id(), end, false, null),
            isAdmittedByOwnLog
                ? List.of()
                : List.of(owner.membership.findSeat(owner.name).generation().id()),
            isAdmittedByOwnLog);
    refuseVolumeOfWitness(new ForeignVolume(cluster.config.getClusterId(), GROUP, logs)).offer =
        new VolumeOffer(owner.name, true);

    if (isAwaited) {
      assertNotForced("set-aside data that orders-witness-0 refuses");
    } else {
      assertThat(recoverGroup()).contains("serves a new history");
    }
  }

  @Test
  void requiresTheLaterLogOfAMemberWithoutASeat() {
    FakeProcess holder = startSeatlessHolder(100_001);
    wipeMembers(2, 3, 4);

    recoverGroup();

    var expected = new RequiredLog(holder.name, holder.history, createPosition(100_001));
    assertThat(cluster.sentActions.getLast().action())
        .isEqualTo(new AdminAction.ForceRecover(true, List.of(expected)));
  }

  private FakeProcess startSeatlessHolder(long lastIndex) {
    FakeProcess holder = cluster.startUnlistedProcess(new MemberName("orders-0-5"));
    cluster.readAddresses().put(holder.name, holder.address);
    holder.history = getMember(0).history;
    holder.membership = getMember(0).membership;
    holder.lastIndex = lastIndex;
    return holder;
  }

  private static LogPosition createPosition(long index) {
    return new LogPosition(new Term(1), new LogIndex(index));
  }

  /** Also wipes a majority of the group. */
  private FakeProcess refuseVolumeOfWitness(ForeignVolume volume) {
    wipeMembers(2, 3, 4);
    FakeProcess witness =
        cluster.getProcesses(GROUP).stream()
            .filter(process -> process.kind == MemberKind.WITNESS)
            .findFirst()
            .orElseThrow();
    witness.state = ProcessStatus.State.REFUSED;
    witness.foreignVolume = volume;
    return witness;
  }

  @ParameterizedTest
  @CsvSource({"orders-0-2, true", "orders-1-2, false"})
  void doesNotWaitForAVerifiedOfferOrAnOfferToAnotherGroup(String owner, boolean isVerified)
      throws IOException {
    FakeProcess donor = restartGroupBesideAnother();
    donor.state = ProcessStatus.State.REFUSED;
    donor.offer = new VolumeOffer(new MemberName(owner), isVerified);

    assertThat(recoverGroup()).contains("serves a new history");
  }

  @Test
  void waitsForADonorThatIsStoppedFromTheStart() throws IOException {
    restartGroupBesideAnother().running = false;

    assertNotForced("orders-1-1 to show the attached volume");
    assertThat(recoverGroup("orders-1-1")).contains("serves a new history");
  }

  @Test
  void keepsWaitingForAPossibleDonorThatRestarts() throws IOException {
    FakeProcess donor = restartGroupBesideAnother();
    DonorWait donorWait = new DonorWait(cluster.config.getClusterId(), GROUP, Set.of());
    donor.state = ProcessStatus.State.WAITING_FOR_LOCK;
    assertThat(donorWait.findAwaitedDonors(cluster.client.observeOtherGroups(GROUP))).isPresent();

    donor.running = false;
    assertThat(donorWait.findAwaitedDonors(cluster.client.observeOtherGroups(GROUP))).isPresent();

    donor.restart();
    donor.state = ProcessStatus.State.RUNNING;
    assertThat(donorWait.findAwaitedDonors(cluster.client.observeOtherGroups(GROUP))).isEmpty();
  }

  @Test
  void selectsAGroupThatWaitsForALostMemberOnlyIfTooFewVolumesMatch() {
    cluster.loseQuorum(GROUP, "orders-0-2");
    cluster
        .getProcesses(GROUP)
        .forEach(process ->
            process.generations =
                List.of(process.membership.findSeat(process.name).generation().id()));
    ForcedRecovery recovery = new ForcedRecovery(cluster.client, Set.of(getMember(2).name));
    assertThat(recovery.findEligibleGroups()).isEmpty();

    wipeMembers(3, 4);

    assertThat(recovery.findEligibleGroups()).containsExactly(GROUP);
    assertThat(new ForcedRecovery(cluster.client, Set.of()).findEligibleGroups()).isEmpty();
  }

  @Test
  void asksAnEmptyMemberToCopyTheOnlyLogIfThatEndsBeforeItsSeat() {
    startSeatlessHolder(7);
    wipeMembers(0, 1, 2, 3, 4);
    List<MemberName> recipients = new ArrayList<>();
    cluster.acceptsAction = sent -> !recipients.add(sent.target());

    assertNotForced("orders-0-0 to accept the forced recovery");
    assertThat(recipients).containsExactly(getMember(0).name);
  }

  @Test
  void waitsForARetiredNameOnlyIfTheAddressFileListsIt() {
    FakeProcess successor = cluster.startUnlistedProcess(new MemberName("orders-0-5"));
    Membership membership =
        getMember(0)
            .membership
            .replaceSeat(getMember(4).name, Seat.createAbsent(successor.name, MemberKind.DATA));
    cluster.getProcesses(GROUP).forEach(process -> process.membership = membership);
    wipeMembers(2, 3, 5);
    getMember(4).running = false;
    assertNotForced("orders-0-4, which may have the best log");

    cluster.hasAddressFile = false;

    assertThat(cluster.client.getGroupStatus(GROUP).advice()).contains("force-recover");
    assertThat(recoverGroup()).contains("serves a new history");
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
  void reportsTheLossIfTheSourceShowsItsOldHistoryBeforeTheNewOne() {
    wipeMembers(2, 3, 4);
    cluster.cancelsForcedRecovery = true;
    FakeProcess source = getMember(0);
    AtomicInteger roundCount = new AtomicInteger();
    cluster.onObserve =
        name -> {
          if (!name.equals(source.name) || cluster.sentActions.isEmpty()) {
            return;
          }
          if (roundCount.incrementAndGet() == 1) {
            cluster.setLeader(GROUP, null);
          } else if (roundCount.get() == 2) {
            source.history = source.history.advanceToEpoch(1, new Random(1));
            cluster.setLeader(GROUP, source.name);
          }
        };

    assertThat(
            new ForcedRecovery(cluster.client, Set.of())
                .recoverGroups(List.of(GROUP), Duration.ofMinutes(1), _ -> {})
                .getFirst()
                .detail())
        .contains("serves a new history");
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

  /** Wipes a majority of group 0 in a cluster of two groups, and returns a follower of group 1. */
  private FakeProcess restartGroupBesideAnother() throws IOException {
    restartGroup(2);
    wipeMembers(2, 3, 4);
    return cluster.getProcess("orders-1-1");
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
