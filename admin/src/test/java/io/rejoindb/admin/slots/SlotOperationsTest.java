package io.rejoindb.admin.slots;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rejoindb.admin.FakeCluster;
import io.rejoindb.admin.FakeProcess;
import io.rejoindb.admin.Poller;
import io.rejoindb.admin.operation.GroupRemover;
import io.rejoindb.admin.operation.MemberReplacer;
import io.rejoindb.admin.operation.SlotClaims;
import io.rejoindb.admin.protocol.AdminAction;
import io.rejoindb.admin.protocol.Json;
import io.rejoindb.admin.protocol.ProcessConfiguration;
import io.rejoindb.admin.protocol.ResourceUsage;
import io.rejoindb.admin.protocol.SlotUsageReport;
import io.rejoindb.admin.protocol.SlotsReport;
import io.rejoindb.admin.status.Problem;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.ConfigCreator;
import io.rejoindb.config.SlotAssignment;
import io.rejoindb.config.SlotMove;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.SlotRange;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.MemberKind;
import io.rejoindb.consensus.model.MemberName;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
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
          1,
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
                group, true, SlotOwnership.createInitial(layout.getInitialSlots(group)), List.of());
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
    setSourceOwnership(source.slots.ownership().assignSlots(SLOTS, 1, new GroupId(3)));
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
        source.slots.ownership().withoutMove(RUNNING_MOVE.id()).assignSlots(SLOTS, 1, TARGET));

    assertThat(source.slots.ownership().ownsSlot(0)).isFalse();
    assertThat(cluster.sentActions).isEmpty();
  }

  @Test
  void doesNotTakeAnEarlierMoveForThePlannedOne() {
    List<PlannedMove> moves = planMove(SLOTS, TARGET);
    setSourceOwnership(source.slots.ownership().assignSlots(SLOTS, 1, TARGET));
    assignAtTarget(2, SOURCE);

    assertThatThrownBy(() -> runMovesOnce(moves)).hasMessageContaining("waiting for the target");
  }

  @Test
  void ignoresTheOwnershipOfALeaderThatHasNotAppliedItsLog() {
    List<PlannedMove> moves = planMove(SLOTS, TARGET);
    SlotOwnership released = source.slots.ownership().assignSlots(SLOTS, 1, TARGET);
    source.slots = new SlotsReport(SOURCE, false, released, List.of());
    assignAtTarget(1, null);

    assertThatThrownBy(() -> runMovesOnce(moves)).hasMessageContaining("without a leader");
  }

  @Test
  void coverageCheckFailsForSlotsWithNoOwnerOrTwo() {
    SlotClaims.requireExactCoverage(cluster.client);

    assignAtTarget(1, null);
    assertThatThrownBy(() -> SlotClaims.requireExactCoverage(cluster.client))
        .hasMessageContaining("0-9 are claimed by SEVERAL groups");

    assignAtTarget(2, SOURCE);
    setSourceOwnership(source.slots.ownership().assignSlots(SLOTS, 1, TARGET));
    assertThatThrownBy(() -> SlotClaims.requireExactCoverage(cluster.client))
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
    SlotOwnership aborted =
        source
            .slots
            .ownership()
            .withAbort(new SlotOwnership.Abort(RUNNING_MOVE.id(), "the disk is full"));
    setSourceOwnership(source.slots.ownership().withMove(RUNNING_MOVE));

    assertThatThrownBy(() -> runMoves(planMove(SLOTS, TARGET), aborted))
        .hasMessageContaining("was aborted: the disk is full");
    assertThat(cluster.sentActions).isEmpty();
  }

  @Test
  void sendsAClaimOnlyIfNoReplicaOfTheLostGroupRuns() {
    var claim = new AdminAction.ClaimSlots(SLOTS, List.of(SOURCE));
    cluster.getProcesses(SOURCE).stream()
        .skip(1)
        .filter(process -> process.kind == MemberKind.DATA)
        .forEach(process -> process.running = false);

    assertThat(SlotClaims.sendClaim(cluster.client, TARGET, claim).detail())
        .contains("group 0 is not lost: orders-0-0 is running");
    assertThat(cluster.sentActions).isEmpty();

    source.running = false;
    assertThat(SlotClaims.sendClaim(cluster.client, TARGET, claim).accepted()).isTrue();
  }

  @Test
  void removesALostGroupOnceOthersOwnItsSlots() throws IOException {
    SlotSet lostSlots = cluster.getProcess("orders-1-0").slots.ownership().getOwnedSlots();
    cluster
        .config
        .getLayout()
        .getMembers(TARGET)
        .forEach(name -> cluster.stopProcess(name.value()));

    assertThatThrownBy(() -> GroupRemover.removeGroup(cluster.client, TARGET, createPoller()))
        .hasMessageContaining("lacks a group that serves slots " + lostSlots);

    setSourceOwnership(source.slots.ownership().assignSlots(lostSlots, 1, null));
    GroupRemover.removeGroup(cluster.client, TARGET, createPoller());
    assertThat(cluster.config.readCurrentLayout().isRemoved(TARGET)).isTrue();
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
  void keepsAGroupThatReceivesSlotsDuringItsRemoval() {
    emptyTarget();
    cluster.acceptsAction = sent -> !(sent.action() instanceof AdminAction.RetireGroup);

    assertThatThrownBy(() -> GroupRemover.removeGroup(cluster.client, TARGET, createPoller()))
        .hasMessageContaining("group 1 was not removed");
    assertThat(cluster.config.readCurrentLayout().isRemoved(TARGET)).isFalse();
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
    cluster.acceptsAction = _ -> moveConfiguration(directory);

    assertThatThrownBy(() -> GroupRemover.removeGroup(cluster.client, TARGET, createPoller()))
        .hasMessageContainingAll("group 1 now refuses all slots", "run remove-group again");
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
        .hasMessageContaining("the stop of all its replicas");
  }

  @Test
  void removesOneOfSeveralGroupsThatWereNeverStarted(@TempDir Path directory) throws IOException {
    ClusterLayout layout = new ClusterLayout("orders", 1, 3, 0).withAddedGroups(2);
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

    GroupRemover.removeGroup(grown.client, TARGET, FakeCluster.createPoller(Duration.ZERO));

    assertThat(grown.config.readCurrentLayout().isRemoved(TARGET)).isTrue();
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
            .assignSlots(SLOTS, 1, TARGET)
            .withMove(RUNNING_MOVE.withStep(SlotMove.Step.RELEASED)));

    assertThat(cluster.client.getStatus().problems())
        .extracting(Problem::kind)
        .containsExactly(Problem.Kind.UNACQUIRED_SLOTS);
  }

  @Test
  void statusReportsReleasedRowsOnlyIfTheOwnerHasALaterGeneration() {
    setSourceOwnership(
        source
            .slots
            .ownership()
            .assignSlots(SLOTS, 1, TARGET)
            .withMove(RUNNING_MOVE.withStep(SlotMove.Step.RELEASED)));
    setTargetEpoch(1);
    assertThat(cluster.client.getStatus().problems()).isEmpty();

    setTargetEpoch(SlotAssignment.startGeneration(1, 1));
    assertThat(cluster.client.getStatus().problems())
        .extracting(Problem::kind)
        .containsExactly(Problem.Kind.RETAINED_ROWS);
  }

  @Test
  void coverageCheckFailsForSlotsThatTheirOnlyOwnerRefuses() {
    disputeReleasedSlots();

    assertThatThrownBy(() -> SlotClaims.requireExactCoverage(cluster.client))
        .hasMessageContaining("0-9 are DISPUTED");
  }

  @Test
  void statusAdvisesClaimingTheRetainedRowsOfDisputedSlots() {
    disputeReleasedSlots();

    assertThat(cluster.client.getStatus().problems())
        .extracting(Problem::reason)
        .singleElement()
        .asString()
        .endsWith(
            "--group 1 --resolve-disputes, and then claim-slots --group 0 --orphaned-slots 0-9.");
  }

  @Test
  void statusAdvisesDeletingRetainedRowsOnlyIfThatDeletesNoOtherSlots() {
    retainRows();
    assertThat(describeProblem(Problem.Kind.RETAINED_ROWS)).endsWith("deletes them.");

    cluster.setLeader(new GroupId(2), null);
    assertThat(describeProblem(Problem.Kind.RETAINED_ROWS)).doesNotContain("--resolve-disputes");

    claimSlotsOfTarget();
    assertThat(describeProblem(Problem.Kind.RETAINED_ROWS))
        .contains("its copy of slots 6000-6009")
        .doesNotContain("--resolve-disputes");
  }

  @Test
  void statusSeparatesTheServedSlotsOfAGroupThatRefusesOthers() {
    claimSlotsOfTarget();
    disputeSlotsThatBothHaveClaimed();
    disputeAtTarget(SLOTS.union(SlotSet.ofRange(6000, 6009)));

    assertThat(describeProblem(Problem.Kind.DISPUTED_SLOTS))
        .contains("It serves slots 6000-6009")
        .doesNotContain("--resolve-disputes");
    assertThat(cluster.client.getStatus().problems())
        .extracting(Problem::reason)
        .hasSize(2)
        .allMatch(reason -> reason.contains("slots 0-9 may be the newest, so you have to choose"))
        .noneMatch(reason -> reason.contains("--group"));
  }

  @Test
  void statusAdvisesNoDeletionBeforeTheOtherOwnerHasDetectedTheDispute() {
    claimSlotsOfTarget();
    disputeSlotsThatBothHaveClaimed();

    assertThat(describeProblem(Problem.Kind.DISPUTED_SLOTS)).doesNotContain("--resolve-disputes");
  }

  @Test
  void sendsAResolutionOfScatteredSlotsInOneRequestThatEarlierLeadersReject() {
    var resolution = new AdminAction.ResolveDisputes(List.of(), createScatteredSlots());

    SlotClaims.sendResolution(cluster.client, TARGET, resolution);

    assertThat(cluster.sentActions).hasSize(1);
    AdminAction action = cluster.sentActions.getFirst().action();
    assertThat(action.getName()).isNotEqualTo("resolve-disputes");
    assertThat(Json.format(action)).hasSizeLessThan(16 << 10);
    var received = Json.parse(Json.format(action), AdminAction.ResolveSelectedDisputes.class);
    assertThat(received.decodeSlots()).isEqualTo(resolution.slots());
  }

  @Test
  void statusAdvisesACommandForGroupsThatHaveClaimedSlotsOfEachOther() {
    assignAtTarget(SlotAssignment.computeAdoptionEpoch(0), null);
    claimSlotsOfTarget();
    source.slots = new SlotsReport(SOURCE, true, source.slots.ownership(), List.of(), false, SLOTS);

    assertThat(describeProblem(Problem.Kind.DISPUTED_SLOTS))
        .contains("It serves slots 6000-6009")
        .containsOnlyOnce("--resolve-disputes")
        .endsWith("claim-slots --group 0 --resolve-disputes --slots 0-9.");

    disputeAtTarget(SlotSet.ofRange(5, 9));
    assertThat(describeProblem(Problem.Kind.DISPUTED_SLOTS))
        .containsOnlyOnce("--resolve-disputes")
        .contains("--slots 0-4.", "Either copy of slots 5-9");
  }

  @Test
  void statusAdvisesAResolutionOfALaterReleaseOnlyIfNoGroupHasItsRows() {
    assignAtTarget(SlotAssignment.startGeneration(1, 0), new GroupId(2));
    source.slots = new SlotsReport(SOURCE, true, source.slots.ownership(), List.of(), false, SLOTS);
    assertThat(describeProblem(Problem.Kind.DISPUTED_SLOTS))
        .contains("claim-slots --group 0 --resolve-disputes");

    cluster.setLeader(new GroupId(2), null);
    assertThat(describeProblem(Problem.Kind.DISPUTED_SLOTS)).doesNotContain("--resolve-disputes");
  }

  @Test
  void plansNoMoveOfSlotsWithTwoOwners() {
    assignAtTarget(1, null);
    var planner = new MovePlanner(cluster.client, () -> FakeCluster.createPoller(Duration.ZERO));

    assertThatThrownBy(() -> planner.planMove(SLOTS, new GroupId(2)))
        .hasMessageContaining("the dispute about slots 0-9");
    assertThat(planner.planMove(SlotSet.ofRange(10, 19), TARGET).moves()).hasSize(1);
  }

  @Test
  void findsNoOwnerThatWouldRefuseAScan() {
    claimSlotsOfTarget();
    Poller poller = FakeCluster.createPoller(Duration.ZERO);
    SlotSet undisputed = SlotSet.ofRange(7000, 7000);

    assertThatThrownBy(() -> OwnershipSurvey.waitForOwners(cluster.client, undisputed, poller))
        .hasMessageContaining("the dispute about slots 6000-6009");
    assertThat(OwnershipSurvey.waitForOwners(cluster.client, SLOTS, poller)).hasSize(1);

    setSourceOwnership(source.slots.ownership().withNeedsConfirmation(true));
    assertThatThrownBy(() -> OwnershipSurvey.waitForOwners(cluster.client, SLOTS, poller))
        .hasMessageContaining("group 0 to confirm");
  }

  @Test
  void claimsScatteredSlotsInPartsThatFitInAnHttpRequest() {
    SlotSet scattered = createScatteredSlots();
    List<SlotSet> parts = new ArrayList<>();
    cluster.acceptsAction =
        sent ->
            sent.action() instanceof AdminAction.ClaimSlots claim
                && Json.format(claim).length() <= 16 << 10
                && parts.add(claim.orphanedSlots());

    SlotClaims.sendClaim(cluster.client, TARGET, new AdminAction.ClaimSlots(scattered, List.of()));

    assertThat(parts.stream().reduce(SlotSet::union)).contains(scattered);
  }

  @Test
  void statusReportsAGroupThatAnInterruptedRemovalHasRetired() {
    emptyTarget();
    cluster.getProcess("orders-1-0").slots =
        new SlotsReport(
            TARGET, true, SlotOwnership.createInitial(List.of()), List.of(), true, null);

    assertThat(cluster.client.getStatus().problems())
        .extracting(Problem::kind)
        .containsExactly(Problem.Kind.UNFINISHED_REMOVAL);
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

  private void setTargetEpoch(long epoch) {
    SlotOwnership ownership =
        SlotOwnership.createInitial(cluster.config.getLayout().getInitialSlots(TARGET));
    cluster.getProcess("orders-1-0").slots =
        new SlotsReport(TARGET, true, ownership.assignSlots(SLOTS, epoch, null), List.of());
  }

  private void retainRows() {
    SlotOwnership released = source.slots.ownership().assignSlots(SLOTS, 1, TARGET);
    setSourceOwnership(released.withMove(RUNNING_MOVE.withStep(SlotMove.Step.RELEASED)));
    setTargetEpoch(SlotAssignment.startGeneration(1, 1));
  }

  private void disputeReleasedSlots() {
    retainRows();
    disputeAtTarget(SLOTS);
  }

  private void claimSlotsOfTarget() {
    SlotSet claimed = SlotSet.ofRange(6000, 6009);
    long epoch = SlotAssignment.computeAdoptionEpoch(0);
    setSourceOwnership(source.slots.ownership().assignSlots(claimed, epoch, null));
    disputeAtTarget(claimed);
  }

  private void disputeSlotsThatBothHaveClaimed() {
    long firstEpoch = SlotAssignment.computeAdoptionEpoch(0);
    long secondEpoch = SlotAssignment.computeAdoptionEpoch(firstEpoch);
    assignAtTarget(firstEpoch, null);
    SlotOwnership ownership = source.slots.ownership().assignSlots(SLOTS, secondEpoch, null);
    source.slots = new SlotsReport(SOURCE, true, ownership, List.of(), false, SLOTS);
  }

  private String describeProblem(Problem.Kind kind) {
    return cluster.client.getStatus().problems().stream()
        .filter(problem -> problem.kind() == kind)
        .findFirst()
        .orElseThrow()
        .reason();
  }

  private void disputeAtTarget(SlotSet slots) {
    FakeProcess target = cluster.getProcess("orders-1-0");
    target.slots = new SlotsReport(TARGET, true, target.slots.ownership(), List.of(), false, slots);
  }

  private void emptyTarget() {
    SlotSet slots = new SlotSet(cluster.config.getLayout().getInitialSlots(TARGET));
    setSourceOwnership(source.slots.ownership().assignSlots(slots, 1, null));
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
    SlotOwnership ownership = target.slots.ownership().assignSlots(SLOTS, epoch, recipient);
    target.slots = new SlotsReport(TARGET, true, ownership, List.of());
  }

  private void runMovesOnce(List<PlannedMove> moves) {
    new MoveRunner(cluster.client, 1, _ -> {})
        .runMoves(moves, FakeCluster.createPoller(Duration.ZERO));
  }
}
