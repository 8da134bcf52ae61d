package io.rejoindb.config.ballot;

import static java.util.Objects.requireNonNull;

import io.rejoindb.config.GroupList;
import io.rejoindb.config.SlotAssignment;
import io.rejoindb.config.SlotBallot;
import io.rejoindb.config.SlotEpoch;
import io.rejoindb.config.SlotMove;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupId;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs one ballot, without a thread, clock or connection. Its host sends {@link #getRequests} to
 * the groups' leaders, again and again, and passes on their reports until there is an outcome. The
 * host may stop at any point, and any number of coordinators may run at once.
 *
 * <p>No slot gets two serving owners. Between {@code LOCK} and {@code VERIFY} there is a moment at
 * which every group is locked, in the history that reports. From then on a group changes its slots
 * only by this ballot's assignment, or after a later ballot has locked all groups, which then
 * reject this one. The {@link AssignmentFunction} takes no slot from a confirmed group and assigns
 * each slot once, so any subset of the assignments is safe. An unconfirmed group serves nothing.
 */
public final class BallotCoordinator {
  /**
   * Exceeds the versions that a lost history can have issued: 63 days of 200,000 writes per second.
   * A new history also starts a range of its own.
   */
  private static final long VERSION_GAP = 1L << 40;

  /** Each phase ends when every group has answered. */
  public enum Phase {
    /** Finds the groups and the ballot's number. */
    DESCRIBE,
    LOCK,
    /** Shows that no locked history has been replaced meanwhile, and stores the version floor. */
    VERIFY,
    ASSIGN
  }

  /** How a ballot ended. */
  public sealed interface Outcome {
    /** Every group has taken its part of {@code plan}, which followed from {@code reports}. */
    record Assigned(AssignmentPlan plan, GroupList groups, SortedMap<GroupId, GroupReport> reports)
        implements Outcome {}

    /** Another ballot or a forced recovery has intervened. A new ballot ends this one's locks. */
    record Superseded(GroupId group) implements Outcome {}

    /** The groups stay locked until a ballot has none of these {@link AssignmentPlan#conflicts}. */
    record Conflict(SortedMap<GroupId, SlotSet> conflicts) implements Outcome {}
  }

  private final BallotGoal goal;
  private final UUID id;
  private final SortedMap<GroupId, GroupReport> reports = new TreeMap<>();
  private final SortedMap<GroupId, BallotRequest> requests = new TreeMap<>();
  private Phase phase = Phase.DESCRIBE;
  private GroupList groups;
  private SlotBallot ballot = SlotBallot.NONE;
  private Outcome.@Nullable Assigned assignment;
  private @Nullable Outcome outcome;

  /** Creates a coordinator, whose {@code id} must be random. */
  public BallotCoordinator(BallotGoal goal, UUID id) {
    this.goal = goal;
    this.id = id;
    groups = goal.selectGroups(Map.of());
    startPhase(Phase.DESCRIBE, _ -> new BallotRequest.Describe());
  }

  public Phase getPhase() {
    return phase;
  }

  /** Returns the request that each group has yet to answer. */
  public SortedMap<GroupId, BallotRequest> getRequests() {
    return new TreeMap<>(requests);
  }

  public @Nullable Outcome findOutcome() {
    return outcome;
  }

  /**
   * Takes the answer of {@code group} to {@code request}. It ignores one that is late or repeated.
   */
  public void handleReport(GroupId group, BallotRequest request, GroupReport report) {
    boolean isPending =
        phase == Phase.ASSIGN
            && report.getBallotState().isLockedBy(ballot)
            && !isReplaced(group, report);
    if (isPending || !requests.remove(group, request)) {
      return;
    }
    boolean isSuperseded =
        phase != Phase.DESCRIBE
            && (isReplaced(group, report) || !report.getBallotState().lock().equals(ballot));
    reports.put(group, report);
    if (isSuperseded) {
      finish(new Outcome.Superseded(group));
    } else if (phase == Phase.DESCRIBE) {
      updateGroups(report);
    } else if (requests.isEmpty()) {
      finishPhase();
    }
  }

  private boolean isReplaced(GroupId group, GroupReport report) {
    GroupReport previous = reports.get(group);
    return previous != null && !previous.history().equals(report.history());
  }

  /** A logged list can end the wait for a group, and the complete reports can name further ones. */
  private void updateGroups(GroupReport report) {
    boolean isNewList =
        report.isConfirmed()
            && (report.getBallotState().hasAssignment()
                ? !report.getBallotState().groups().equals(groups)
                : goal.pendingIdLimit() == groups.idLimit());
    if (!isNewList && !requests.isEmpty()) {
      return;
    }
    groups = goal.selectGroups(reports);
    requests.clear();
    groups.listGroups().stream()
        .filter(group -> !reports.containsKey(group))
        .forEach(group -> requests.put(group, new BallotRequest.Describe()));
    if (requests.isEmpty()) {
      finishPhase();
    }
  }

  private void finishPhase() {
    switch (phase) {
      case DESCRIBE -> {
        ballot = new SlotBallot(findHighestNumber() + 1, id);
        startPhase(Phase.LOCK, _ -> new BallotRequest.Lock(ballot, groups, 0, false));
      }
      case LOCK -> {
        long versionFloor = computeVersionFloor();
        boolean followsLoss = !reports.values().stream().allMatch(GroupReport::isConfirmed);
        startPhase(
            Phase.VERIFY, _ -> new BallotRequest.Lock(ballot, groups, versionFloor, followsLoss));
      }
      case VERIFY -> startAssignment();
      case ASSIGN -> finish(requireNonNull(assignment));
    }
  }

  private void startAssignment() {
    // A ballot that ended after this one's first phase may have changed the list.
    if (!goal.selectGroups(reports).equals(groups)) {
      finish(new Outcome.Superseded(reports.firstKey()));
      return;
    }
    reports.keySet().removeIf(group -> !groups.contains(group));
    AssignmentPlan plan = AssignmentFunction.computePlan(reports, goal.discardingGroups());
    if (!plan.conflicts().isEmpty()) {
      finish(new Outcome.Conflict(plan.conflicts()));
      return;
    }
    GroupList remainingGroups =
        groups.withoutGroups(
            goal.groupsToRemove().stream()
                .filter(group -> plan.getSlots(group).isEmpty())
                .toList());
    assignment = new Outcome.Assigned(plan, remainingGroups, new TreeMap<>(reports));
    startPhase(Phase.ASSIGN, group -> createAssignment(group, plan, remainingGroups));
  }

  private BallotRequest createAssignment(
      GroupId group, AssignmentPlan plan, GroupList remainingGroups) {
    GroupReport report = requireNonNull(reports.get(group));
    List<UUID> completedMoves =
        report.ownership().moves().stream()
            .map(SlotMove::id)
            .filter(plan.completedMoves()::contains)
            .toList();
    return new BallotRequest.Assign(
        ballot, report.history(), remainingGroups, plan.getSlots(group).toBits(), completedMoves);
  }

  /** A restore keeps the epochs but not the lock, and earlier formats have epochs of any size. */
  private int findHighestNumber() {
    return reports.values().stream()
        .map(GroupReport::ownership)
        .flatMap(ownership ->
            Stream.concat(
                Stream.of(ownership.ballotState().lock().number()),
                Stream.concat(
                        ownership.assignments().stream().map(SlotAssignment::epoch),
                        ownership.moves().stream().map(SlotMove::epoch))
                    .map(SlotEpoch::ballotNumber)))
        .reduce(0, Math::max);
  }

  /** The random part separates two ballots that start from the same reports. */
  private long computeVersionFloor() {
    long highestVersion =
        reports.values().stream()
            .mapToLong(
                report -> Math.max(report.lastVersion(), report.getBallotState().versionFloor()))
            .reduce(0, Math::max);
    return highestVersion + VERSION_GAP + Math.floorMod(id.getLeastSignificantBits(), VERSION_GAP);
  }

  private void startPhase(Phase nextPhase, Function<GroupId, BallotRequest> requestFactory) {
    phase = nextPhase;
    groups.listGroups().forEach(group -> requests.put(group, requestFactory.apply(group)));
  }

  private void finish(Outcome finalOutcome) {
    outcome = finalOutcome;
    requests.clear();
  }
}
