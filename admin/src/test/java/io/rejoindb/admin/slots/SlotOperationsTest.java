package io.rejoindb.admin.slots;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rejoindb.admin.FakeCluster;
import io.rejoindb.admin.FakeProcess;
import io.rejoindb.admin.Poller;
import io.rejoindb.admin.operation.GroupAdder;
import io.rejoindb.admin.operation.GroupRemover;
import io.rejoindb.admin.operation.MemberReplacer;
import io.rejoindb.admin.protocol.AdminAction;
import io.rejoindb.admin.protocol.Json;
import io.rejoindb.admin.protocol.ProcessConfiguration;
import io.rejoindb.admin.protocol.ResourceUsage;
import io.rejoindb.admin.protocol.SlotUsageReport;
import io.rejoindb.admin.protocol.SlotsReport;
import io.rejoindb.admin.status.Problem;
import io.rejoindb.config.BallotState;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.ConfigCreator;
import io.rejoindb.config.GroupList;
import io.rejoindb.config.SlotBallot;
import io.rejoindb.config.SlotEpoch;
import io.rejoindb.config.SlotMove;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.SlotRange;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.MemberName;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Moves of slots 0-9 from group 0, of three groups with scripted leaders. */
class SlotOperationsTest {
  private static final GroupId SOURCE = new GroupId(0);
  private static final GroupId TARGET = new GroupId(1);
  private static final SlotSet SLOTS = SlotSet.ofRange(0, 9);
  private static final SlotMove RUNNING_MOVE =
      new SlotMove(
          new UUID(1, 1),
          SLOTS,
          TARGET,
          new HistoryId(new UUID(2, 2)),
          SlotEpoch.fromLong(1),
          SlotMove.Step.EXPORTING,
          0);

  private FakeCluster cluster;
  private FakeProcess source;

  @BeforeEach
  void createCluster(@TempDir Path directory) throws IOException {
    cluster = FakeCluster.createHealthy(directory, 3);
    ClusterLayout layout = cluster.config.getLayout();
    for (GroupId group : layout.getGroups()) {
      for (FakeProcess process : cluster.getProcesses(group)) {
        process.configuration =
            new ProcessConfiguration(
                GroupFormat.LATEST, layout.getDimensions(), 1, GroupFormat.LATEST, null);
        process.slots =
            new SlotsReport(
                group,
                true,
                SlotOwnership.createInitial(layout.getInitialSlots(group))
                    .withBallotState(
                        new BallotState(
                            new SlotBallot(1, new UUID(3, 3)), 1, GroupList.ofLayout(layout), 0)),
                List.of());
      }
    }
    source = cluster.getProcess("orders-0-0");
  }

  @Test
  void refusesATargetWithOneMemberWithoutSpace() {
    cluster.slotUsage =
        new SlotUsageReport(3, List.of(new SlotUsageReport.SlotUsage(5, 0, 0, 0, 1, 1000)));
    cluster.getProcess("orders-1-3").usage =
        new ResourceUsage(
            new ResourceUsage.Disk(0, 0, (256 << 20) + 1999, 1 << 30), null, null, null);

    assertThatThrownBy(() -> planMove(SLOTS, TARGET))
        .hasMessageContainingAll("needs 257 MiB free", "orders-1-3 has 256 MiB");
  }

  @Test
  void refusesAStatusWhileTheFilesLackAGroupWithSlots() throws IOException {
    setSourceOwnership(
        source.slots.ownership().assignSlots(SLOTS, SlotEpoch.fromLong(1), new GroupId(3)));
    assertThatThrownBy(cluster.client::getStatus).hasMessageContaining("group-changes is outdated");

    cluster.config.writeLayout(cluster.config.getLayout().withAddedGroups(1));

    assertThat(cluster.client.getGroupStatus(SOURCE).slots()).isEqualTo("10-5460");
  }

  @Test
  void refusesAMoveThatOverlapsARunningOne() {
    setSourceOwnership(source.slots.ownership().withMove(RUNNING_MOVE));

    assertThatThrownBy(() -> planMove(SLOTS, new GroupId(2)))
        .hasMessageContaining("slots 0-9 are being moved");
    assertThatThrownBy(() -> planMove(SlotSet.ofRange(9, 20), TARGET))
        .hasMessageContaining("slots 0-9 are being moved");
  }

  @Test
  void resumesARunningMoveWithoutStartingAnother() {
    setSourceOwnership(source.slots.ownership().withMove(RUNNING_MOVE));
    List<PlannedMove> moves = planMove(SLOTS, TARGET);
    assertThat(new MovePlanner(cluster.client, SlotOperationsTest::createPoller).listRunningMoves())
        .isEqualTo(moves)
        .hasSize(1);
    assignAtTarget(1, null);

    runMoves(
        moves,
        source
            .slots
            .ownership()
            .withoutMove(RUNNING_MOVE.id())
            .assignSlots(SLOTS, SlotEpoch.fromLong(1), TARGET));

    assertThat(source.slots.ownership().ownsSlot(0)).isFalse();
    assertThat(cluster.sentActions).isEmpty();
  }

  @Test
  void doesNotTakeAnEarlierMoveForThePlannedOne() {
    List<PlannedMove> moves = planMove(SLOTS, TARGET);
    setSourceOwnership(source.slots.ownership().assignSlots(SLOTS, SlotEpoch.fromLong(1), TARGET));
    assignAtTarget(2, SOURCE);

    assertThatThrownBy(() -> runMovesOnce(moves)).hasMessageContaining("waiting for the target");
  }

  @Test
  void ignoresTheOwnershipOfALeaderThatHasNotAppliedItsLog() {
    List<PlannedMove> moves = planMove(SLOTS, TARGET);
    SlotOwnership released =
        source.slots.ownership().assignSlots(SLOTS, SlotEpoch.fromLong(1), TARGET);
    source.slots = new SlotsReport(SOURCE, false, released, List.of());
    assignAtTarget(1, null);

    assertThatThrownBy(() -> runMovesOnce(moves)).hasMessageContaining("without a leader");
  }

  @Test
  void coverageCheckFailsForSlotsWithNoOwnerOrTwo() {
    CoverageCheck.requireExactCoverage(cluster.client);

    assignAtTarget(1, null);
    assertThatThrownBy(() -> CoverageCheck.requireExactCoverage(cluster.client))
        .hasMessageContaining("0-9 have SEVERAL OWNERS");

    assignAtTarget(2, SOURCE);
    setSourceOwnership(source.slots.ownership().assignSlots(SLOTS, SlotEpoch.fromLong(1), TARGET));
    assertThatThrownBy(() -> CoverageCheck.requireExactCoverage(cluster.client))
        .hasMessageContaining("0-9 have NO OWNER");
  }

  @Test
  void statusShowsNoSlotsThatOnlyTheLayoutOrAnEmptyVolumeGives() {
    assignAtTarget(1, null);
    cluster.setLeader(SOURCE, null);
    cluster.getProcesses(SOURCE).forEach(process -> process.running = false);
    assertThat(cluster.client.getGroupStatus(SOURCE).slots()).isEqualTo("unknown");

    source.wipe();
    assertThat(cluster.client.getGroupStatus(SOURCE).slots()).isEqualTo("unknown");
  }

  @Test
  void doesNotRestartAnAbortedMove() {
    SlotOwnership aborted = source.slots.ownership().withAbort(RUNNING_MOVE, "the disk is full");
    setSourceOwnership(source.slots.ownership().withMove(RUNNING_MOVE));

    assertThatThrownBy(() -> runMoves(planMove(SLOTS, TARGET), aborted))
        .hasMessageContaining("was aborted: the disk is full");
    assertThat(cluster.sentActions).isEmpty();
  }

  @Test
  void listsTheSuccessorOfAReplacedMemberOfARemovedGroup() throws IOException {
    emptyTarget();
    MemberName oldName = new MemberName("orders-1-2");
    MemberName newName = new MemberName("orders-1-7");
    cluster.startUnlistedProcess(newName);
    new MemberReplacer(cluster.client).replaceMember(oldName, newName, createPoller());
    cluster.stopProcess(oldName.value());

    assertThat(GroupRemover.removeGroup(cluster.client, TARGET, createPoller()))
        .contains(new MemberName("orders-1-0"), newName)
        .doesNotContain(oldName);
  }

  @Test
  void retiresNoGroupIfTheConfigurationCannotBeWritten(@TempDir Path directory) {
    emptyTarget();
    moveConfiguration(directory);

    assertThatThrownBy(() -> GroupRemover.removeGroup(cluster.client, TARGET, createPoller()))
        .isInstanceOf(IOException.class);
    assertThat(cluster.sentActions).isEmpty();
  }

  @Test
  void reportsTheRetirementIfTheWriteFailsAfterIt(@TempDir Path directory) {
    emptyTarget();
    cluster.acceptsAction = _ -> moveConfiguration(directory) || !cluster.sentActions.isEmpty();

    assertThatThrownBy(() -> GroupRemover.removeGroup(cluster.client, TARGET, createPoller()))
        .hasMessageContainingAll("group 1 gets no slots any more", "run remove-group again");
  }

  /** Makes writes fail also for root, which ignores permissions. */
  private boolean moveConfiguration(Path targetDirectory) {
    return cluster
        .config
        .getGroupChangesFile()
        .resolveSibling("")
        .toFile()
        .renameTo(targetDirectory.resolve("moved").toFile());
  }

  @Test
  void keepsALeaderlessGroupWhileItsReplicasRun() {
    emptyTarget();
    cluster.setLeader(TARGET, null);
    Poller poller = FakeCluster.createPoller(Duration.ZERO);

    assertThatThrownBy(() -> GroupRemover.removeGroup(cluster.client, TARGET, poller))
        .hasMessageContaining("group 1 has no leader");
  }

  @Test
  void removesOneOfSeveralGroupsThatWereNeverStarted(@TempDir Path directory) throws IOException {
    FakeCluster grown = createPendingAddition(directory);

    GroupRemover.removeGroup(grown.client, TARGET, FakeCluster.createPoller(Duration.ZERO));

    assertThat(grown.config.readCurrentLayout().isRemoved(TARGET)).isTrue();
  }

  @Test
  void unspentBootstrapFileAloneRemovesNoGroup(@TempDir Path directory) throws IOException {
    FakeCluster grown = createPendingAddition(directory);
    grown.setLeader(SOURCE, null);
    Poller poller = FakeCluster.createPoller(Duration.ZERO);

    assertThatThrownBy(() -> GroupRemover.removeGroup(grown.client, TARGET, poller))
        .hasMessageContaining("group 0 has no leader");
  }

  /** Group 1 is down, and may have released slots to the added group before the first ballot. */
  @Test
  void oneLogWithoutABallotShowsNoAdditionToBePending(@TempDir Path directory) throws IOException {
    FakeCluster grown = createPendingAddition(directory, 2);
    grown.setLeader(new GroupId(1), null);
    Poller poller = FakeCluster.createPoller(Duration.ZERO);

    assertThatThrownBy(() -> GroupRemover.removeGroup(grown.client, new GroupId(2), poller))
        .hasMessageContaining("group 1 has no leader");
    assertThatThrownBy(() -> GroupAdder.createGroups(grown.client, poller))
        .hasMessageContaining("leaders in the existing groups");
  }

  @Test
  void copiedBootstrapFileCreatesNoGroupThatALogNames(@TempDir Path directory) throws IOException {
    FakeCluster grown = createPendingAddition(directory);
    FakeProcess leader = grown.getProcess("orders-0-0");
    SlotOwnership released =
        leader.slots.ownership().assignSlots(SLOTS, SlotEpoch.fromLong(1), TARGET);
    leader.slots = new SlotsReport(SOURCE, true, released, List.of());
    Poller poller = FakeCluster.createPoller(Duration.ZERO);

    assertThatThrownBy(() -> GroupAdder.createGroups(grown.client, poller))
        .hasMessageContainingAll("group 1 was created before", "bootstrap-1.json");
  }

  @Test
  void additionWithoutItsBootstrapFileReportsNoSuccess(@TempDir Path directory) throws IOException {
    FakeCluster grown = createPendingAddition(directory);
    Files.delete(grown.config.getBootstrapFile(grown.config.getLayout().getBatches().getLast()));

    assertThatThrownBy(() -> GroupAdder.createGroups(grown.client, createPoller()))
        .hasMessageContainingAll("group 1", "bootstrap-1.json");
  }

  /** Returns a cluster of one group, and of two added ones whose processes do not run. */
  private static FakeCluster createPendingAddition(Path directory) throws IOException {
    return createPendingAddition(directory, 1);
  }

  private static FakeCluster createPendingAddition(Path directory, int initialGroupCount)
      throws IOException {
    ClusterLayout layout = new ClusterLayout("orders", initialGroupCount, 3, 0).withAddedGroups(2);
    FakeCluster grown = FakeCluster.createHealthy(directory, layout);
    grown.config.writeLayout(layout);
    ConfigCreator.createBootstrapFile(
        grown.config.getBootstrapFile(layout.getBatches().getLast()), grown.config.getClusterId());
    layout
        .getProcesses(layout.getBatches().getLast().getGroups())
        .forEach(name -> grown.stopProcess(name.value()));
    FakeProcess leader = grown.getProcess("orders-0-0");
    leader.configuration =
        new ProcessConfiguration(
            GroupFormat.LATEST, layout.getDimensions(), 1, GroupFormat.LATEST, null);
    leader.slots =
        new SlotsReport(SOURCE, true, SlotOwnership.createInitial(SlotSet.ALL.ranges()), List.of());
    return grown;
  }

  @Test
  void plansScatteredSlotsAsMovesThatFitInAnHttpRequest() {
    SlotSet scattered = createScatteredSlots();

    List<PlannedMove> moves = planMove(scattered, TARGET);

    assertThat(moves.stream().map(PlannedMove::slots).reduce(SlotSet::union)).contains(scattered);
    assertThat(moves)
        .map(move -> Json.format(new AdminAction.MoveSlots(move.slots(), TARGET)).length())
        .allMatch(bodyBytes -> bodyBytes <= 16 << 10);
  }

  @Test
  void statusReportsSlotsThatAreReleasedButNotAcquired() {
    setSourceOwnership(
        source
            .slots
            .ownership()
            .assignSlots(SLOTS, SlotEpoch.fromLong(1), TARGET)
            .withMove(RUNNING_MOVE.withStep(SlotMove.Step.RELEASED)));

    assertThat(cluster.client.getStatus().problems())
        .extracting(Problem::kind)
        .containsExactly(Problem.Kind.UNACQUIRED_SLOTS);
  }

  @Test
  void plansNoMoveOfSlotsWithTwoOwners() {
    assignAtTarget(1, null);
    var planner = new MovePlanner(cluster.client, () -> FakeCluster.createPoller(Duration.ZERO));

    assertThatThrownBy(() -> planner.planMove(SLOTS, new GroupId(2)))
        .hasMessageContaining("a single owner of slots 0-9");
    assertThat(planner.planMove(SlotSet.ofRange(10, 19), TARGET).moves()).hasSize(1);
  }

  @Test
  void keepsAGroupThatReceivesSlotsDuringItsRemoval() {
    SlotOwnership initial = source.slots.ownership();
    SlotsReport owner = cluster.getProcess("orders-1-0").slots;
    emptyTarget();
    cluster.acceptsAction =
        _ -> {
          if (cluster.sentActions.isEmpty()) {
            setSourceOwnership(initial);
            cluster.getProcess("orders-1-0").slots = owner;
          }
          return true;
        };

    assertThatThrownBy(() -> GroupRemover.removeGroup(cluster.client, TARGET, createPoller()))
        .hasMessageContaining("group 1 has received slots");
    assertThat(cluster.config.readCurrentLayout().isRemoved(TARGET)).isFalse();
    assertThat(source.slots.ownership().ballotState().groups().contains(TARGET)).isTrue();
  }

  @Test
  void findsNoOwnerThatWouldRefuseAScan() {
    Poller poller = FakeCluster.createPoller(Duration.ZERO);
    assertThat(OwnershipSurvey.waitForOwners(cluster.client, SLOTS, poller)).hasSize(1);

    setSourceOwnership(source.slots.ownership().withNeedsConfirmation(true));

    assertThatThrownBy(() -> OwnershipSurvey.waitForOwners(cluster.client, SLOTS, poller))
        .hasMessageContaining("the slots of group 0");
  }

  @Test
  void statusReportsARemovalThatTheFilesLack() {
    emptyTarget();
    var _ = SlotAssigner.assignSlots(cluster.client, List.of(TARGET), Set.of(), createPoller());

    assertThat(cluster.client.getStatus().problems())
        .extracting(Problem::kind)
        .containsExactly(Problem.Kind.UNFINISHED_REMOVAL);
  }

  @Test
  void statusIsUnhealthyUntilAnInterruptedBallotIsRepeated() {
    cluster.acceptsAction = sent -> ((AdminAction.BallotStep) sent.action()).assign() == null;
    assertThatThrownBy(
            () -> SlotAssigner.assignSlots(cluster.client, FakeCluster.createPoller(Duration.ZERO)))
        .hasMessageContaining("scripted rejection");

    assertThat(cluster.client.getStatus().isHealthy()).isFalse();
    assertThat(cluster.client.getStatus().problems())
        .extracting(Problem::reason)
        .singleElement()
        .asString()
        .endsWith("run assign-slots.");

    cluster.acceptsAction = _ -> true;
    assertThat(SlotAssigner.assignSlots(cluster.client, createPoller()).changes()).isEmpty();
    assertThat(cluster.client.getStatus().isHealthy()).isTrue();
  }

  @Test
  void locksNoGroupIfALeaderLearnsOfAGroupThatTheFilesLack() {
    cluster.acceptsAction =
        _ -> {
          cluster.slotUsage = new SlotUsageReport(4, List.of());
          return true;
        };

    assertThatThrownBy(() -> SlotAssigner.assignSlots(cluster.client, createPoller()))
        .hasMessageContaining("group-changes is outdated");
    assertThat(source.slots.ownership().canMoveSlots()).isTrue();
  }

  @Test
  void confirmsNoHistoryBesideALogThatItWouldReplace() {
    FakeProcess target = cluster.getProcess("orders-1-0");
    target.history = target.history.advanceToEpoch(1, new Random(1));
    target.slots =
        new SlotsReport(
            TARGET, true, target.slots.ownership().withNeedsConfirmation(true), List.of());

    assertThat(cluster.client.getStatus().groups().get(1).advice())
        .contains("--lost-member orders-1-");
    assertThatThrownBy(() -> SlotAssigner.assignSlots(cluster.client, createPoller()))
        .hasMessageContaining("group 1 was not confirmed");
    assertThat(source.slots.ownership().canMoveSlots()).isTrue();

    var _ = SlotAssigner.confirmRecoveredGroups(cluster.client, "", _ -> true, createPoller());
    assertThat(target.slots.ownership().needsConfirmation()).isFalse();
  }

  @Test
  void locksNoGroupWhileOneHasNoLeader() {
    cluster.setLeader(TARGET, null);

    assertThatThrownBy(
            () -> SlotAssigner.assignSlots(cluster.client, FakeCluster.createPoller(Duration.ZERO)))
        .hasMessageContaining("group 1 has no leader");
    assertThat(source.slots.ownership().canMoveSlots()).isTrue();
  }

  @Test
  void deletesOneOfTwoServedCopiesOnlyIfTheOperatorNamesIt() {
    assignAtTarget(1, null);
    assertThatThrownBy(() -> SlotAssigner.assignSlots(cluster.client, createPoller()))
        .hasMessageContainingAll("slots 0-9", "--discard-copy");

    AssignmentReport report =
        SlotAssigner.assignSlots(cluster.client, List.of(), Set.of(TARGET), createPoller());

    assertThat(report.toText())
        .contains("Group 1 serves slots 5461-", "Slots 0-9 belong to other groups");
    assertThat(source.slots.ownership().ownsSlot(0)).isTrue();
  }

  @Test
  void assignsScatteredSlotsInOneHttpRequest() {
    SlotSet scattered = createScatteredSlots();
    FakeProcess third = cluster.getProcess("orders-2-0");
    third.slots =
        new SlotsReport(
            third.slots.group(), true, third.slots.ownership().withoutSlots(scattered), List.of());
    setSourceOwnership(source.slots.ownership().withNeedsConfirmation(true));

    assertThat(SlotAssigner.assignSlots(cluster.client, createPoller()).emptySlots())
        .isEqualTo(scattered);
    assertThat(source.slots.ownership().getConfirmedSlots().containsAll(scattered)).isTrue();
    assertThat(cluster.sentActions)
        .map(sent -> Json.format(sent.action()).length())
        .allMatch(bodyBytes -> bodyBytes <= 16 << 10);
  }

  @Test
  void concurrentChangesOfTheLayoutAreAllStored() {
    IntStream.range(0, 32)
        .parallel()
        .forEach(_ ->
            assertThatNoException()
                .isThrownBy(
                    () -> cluster.config.updateLayout(layout -> layout.withAddedGroups(1))));

    assertThat(cluster.config.readCurrentLayout().groupCount()).isEqualTo(3 + 32);
  }

  private static SlotSet createScatteredSlots() {
    return new SlotSet(
        IntStream.range(0, 1200)
            .mapToObj(index -> new SlotRange(12_000 + 2 * index, 12_000 + 2 * index))
            .toList());
  }

  private void emptyTarget() {
    SlotSet slots = new SlotSet(cluster.config.getLayout().getInitialSlots(TARGET));
    setSourceOwnership(source.slots.ownership().assignSlots(slots, SlotEpoch.fromLong(1), null));
    cluster.getProcess("orders-1-0").slots =
        new SlotsReport(TARGET, true, SlotOwnership.createInitial(List.of()), List.of());
  }

  /** The source reports {@code result} from the third poll on. */
  private void runMoves(List<PlannedMove> moves, SlotOwnership result) {
    AtomicInteger pollCount = new AtomicInteger();
    cluster.onObserve =
        name -> {
          if (name.equals(source.name) && pollCount.incrementAndGet() == 3) {
            setSourceOwnership(result);
          }
        };
    new MoveRunner(cluster.client, 1, _ -> {}).runMoves(moves, createPoller());
  }

  private List<PlannedMove> planMove(SlotSet slots, GroupId target) {
    return new MovePlanner(cluster.client, SlotOperationsTest::createPoller)
        .planMove(slots, target)
        .moves();
  }

  private static Poller createPoller() {
    return FakeCluster.createPoller(Duration.ofMinutes(1));
  }

  private void setSourceOwnership(SlotOwnership ownership) {
    source.slots = new SlotsReport(SOURCE, true, ownership, List.of());
  }

  private void assignAtTarget(long epoch, @Nullable GroupId recipient) {
    FakeProcess target = cluster.getProcess("orders-1-0");
    SlotOwnership ownership =
        target.slots.ownership().assignSlots(SLOTS, SlotEpoch.fromLong(epoch), recipient);
    target.slots = new SlotsReport(TARGET, true, ownership, List.of());
  }

  private void runMovesOnce(List<PlannedMove> moves) {
    new MoveRunner(cluster.client, 1, _ -> {})
        .runMoves(moves, FakeCluster.createPoller(Duration.ZERO));
  }
}
