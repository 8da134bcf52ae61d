package io.rejoindb.consensus.recovery;

import static java.util.Objects.requireNonNull;

import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Membership;
import io.rejoindb.consensus.model.Quorum;
import io.rejoindb.consensus.model.Report;
import io.rejoindb.consensus.model.Seat;
import io.rejoindb.consensus.model.Timing;
import io.rejoindb.consensus.model.VolumeUse;
import io.rejoindb.consensus.state.PeerTable;
import io.rejoindb.consensus.state.ReplicaState;
import io.rejoindb.consensus.state.Timer;
import io.rejoindb.consensus.state.Timers;
import io.rejoindb.consensus.status.RecoveryObstacle;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Whether a recovery is needed at all, and whether this process is the one to coordinate it. */
final class Precedence {
  /** How many election timeouts are left for a normal election, or for an equal coordinator. */
  private static final int GRACE_TIMEOUT_COUNT = 5;

  private final ReplicaState state;
  private final Timers timers;
  private final Timing timing;
  private @Nullable Timer electionGraceTimer;
  private @Nullable Timer equalGraceTimer;
  private @Nullable Timer takeoverTimer;

  Precedence(ReplicaState state, Timers timers) {
    this.state = state;
    this.timers = timers;
    this.timing = timers.getTiming();
  }

  void reset() {
    takeoverTimer = null;
    electionGraceTimer = null;
    equalGraceTimer = null;
  }

  /** Returns the leader, election, coordinator or other history that this process leaves alone. */
  @Nullable RecoveryObstacle findCompetitor(Evidence evidence) {
    for (PeerTable.PeerReport other : evidence.getAll()) {
      Report report = other.report();
      History history = report.history();
      if (history != null
          && report.volumeUse() == VolumeUse.OWN
          && !report.isStalledWithoutLog()
          && conflictsWith(evidence, other.name(), history)) {
        return new RecoveryObstacle(
            RecoveryObstacle.Kind.OTHER_HISTORY,
            List.of(other.name()),
            other.name()
                + " holds history "
                + history.id()
                + ", and this volume holds "
                + evidence.getHistory().id());
      }
      if (report.leader() != null && report.hasHistory(evidence.getHistory())) {
        return yieldTo(other, "hears from leader " + report.leader());
      }
      if (report.has(Report.Flag.PREPARING)) {
        return yieldTo(other, "takes part in a recovery");
      }
    }
    int provenCount =
        evidence
            .getMembership()
            .countSeats(seat ->
                evidence.getAll().stream()
                    .anyMatch(other ->
                        other.name().equals(seat.name())
                            && other.report().has(Report.Flag.PROVEN)));
    if (provenCount < Quorum.getSize(evidence.getMembership())) {
      electionGraceTimer = null;
    } else if (electionGraceTimer == null) {
      electionGraceTimer = startGraceTimer();
    }
    if (electionGraceTimer != null && electionGraceTimer.isRunning()) {
      return new RecoveryObstacle(
          RecoveryObstacle.Kind.IN_PROGRESS,
          List.of(),
          "a quorum is proven and is electing a leader");
    }
    PeerTable.PeerReport better =
        evidence
            .findBestLog(other ->
                other.report().has(Report.Flag.CAN_COORDINATE)
                    && other
                        .report()
                        .lastPosition()
                        .isAfter(evidence.getOwn().report().lastPosition()))
            .orElse(null);
    // Its holder may be cut off from a member that this process hears, which then copies that log.
    if (better == null
        || !better.report().awaitsMembers()
        || !(RecoveryConditions.hasRequiredReports(evidence)
            || hearsAwaitedMembers(evidence, better))) {
      takeoverTimer = null;
    } else if (takeoverTimer == null) {
      takeoverTimer =
          timers.startTimer(timing.witnessDelay() + GRACE_TIMEOUT_COUNT * timing.electionTimeout());
    }
    return better == null || (takeoverTimer != null && !takeoverTimer.isRunning())
        ? null
        : yieldTo(better, "has a more up-to-date log");
  }

  /**
   * The membership in this process's log may require members that the one in the better log does
   * not.
   */
  private static boolean hearsAwaitedMembers(Evidence evidence, PeerTable.PeerReport holder) {
    return holder.report().awaitedMembers().stream().allMatch(evidence::hasProcessOf);
  }

  /**
   * A successor may have committed, so its volume always stops a recovery. The volume of a replaced
   * history matters only if its member is awaited.
   */
  private static boolean conflictsWith(Evidence evidence, MemberName holder, History history) {
    return evidence.getHistory().isSuccessorOf(history)
        ? evidence.listMissingMembers().contains(holder)
        : !history.id().equals(evidence.getHistory().id());
  }

  /** Notes that this process could not go on, so that the grace for its equals starts afresh. */
  void markBlocked() {
    equalGraceTimer = null;
  }

  /** Returns a member with an equal log that goes first, until it has had its time. */
  @Nullable RecoveryObstacle findPreferredEqual(Evidence evidence) {
    if (equalGraceTimer == null) {
      equalGraceTimer = startGraceTimer();
    }
    Membership membership = evidence.getMembership();
    Function<PeerTable.PeerReport, Seat> getSeat =
        other -> requireNonNull(membership.findSeat(other.name()));
    PeerTable.PeerReport first =
        evidence.getValid().stream()
            .filter(other ->
                other.report().has(Report.Flag.CAN_COORDINATE)
                    && other
                        .report()
                        .lastPosition()
                        .equals(evidence.getOwn().report().lastPosition()))
            .min(
                Comparator.comparing(
                        getSeat,
                        Comparator.comparing(Seat::role)
                            .reversed()
                            .thenComparingInt(
                                seat -> membership.getRank(state.getIdentity().group(), seat)))
                    .thenComparing(other -> other.peer().process().value()))
            .orElse(evidence.getOwn());
    // A failed Prepare would leave the suspended members unable to replace the silent voters.
    boolean mustYield =
        getSeat.apply(first).isVoter()
            && getSeat.apply(evidence.getOwn()).suspended()
            && SuspendedSeats.canReplaceSilentVoters(evidence);
    return first.equals(evidence.getOwn()) || !(mustYield || equalGraceTimer.isRunning())
        ? null
        : yieldTo(first, "has an equal log and goes first");
  }

  private Timer startGraceTimer() {
    return timers.startTimer(GRACE_TIMEOUT_COUNT * timing.electionTimeout());
  }

  private static RecoveryObstacle yieldTo(PeerTable.PeerReport other, String reason) {
    return new RecoveryObstacle(
        RecoveryObstacle.Kind.YIELDING, List.of(other.name()), other.name() + " " + reason);
  }
}
