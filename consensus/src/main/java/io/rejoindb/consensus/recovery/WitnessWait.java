package io.rejoindb.consensus.recovery;

import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Membership;
import io.rejoindb.consensus.model.Quorum;
import io.rejoindb.consensus.state.PeerTable;
import io.rejoindb.consensus.state.ReplicaState;
import io.rejoindb.consensus.state.Timer;
import io.rejoindb.consensus.state.Timers;
import io.rejoindb.consensus.status.RecoveryObstacle;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gives a witness the witness delay to report its position, since matching volumes may be older
 * copies. The wait for a single witness is bounded, because no one process may block intact
 * volumes. Every data member runs the timer and reports its expiry, so a restart of the coordinator
 * does not extend it.
 */
final class WitnessWait {
  private final ReplicaState state;
  private final Timers timers;
  private @Nullable Timer timer;

  WitnessWait(ReplicaState state, Timers timers) {
    this.state = state;
    this.timers = timers;
  }

  void reset() {
    timer = null;
    state.setWitnessWaitExpired(false);
  }

  /** Starts the timer once only a witness's report is missing, and publishes its expiry. */
  void updateTimer(Evidence evidence) {
    if (timer == null
        && !listMissingWitnesses(evidence).isEmpty()
        && RecoveryConditions.hasRequiredReports(evidence)) {
      timer = startTimer();
    }
    state.setWitnessWaitExpired(timer != null && !timer.isRunning());
  }

  /** Returns the wait of a coordinator that has no other obstacle, or null. */
  @Nullable RecoveryObstacle findObstacle(Evidence evidence) {
    List<MemberName> missing = listMissingWitnesses(evidence);
    if (missing.size() > 1) {
      // A write that only a data majority has is on every witness, and no single one blocks this
      // wait.
      return new RecoveryObstacle(
          RecoveryObstacle.Kind.TOO_FEW_USABLE_MEMBERS,
          missing,
          "one of " + missing + " must show that the volumes are not old copies");
    }
    if (missing.isEmpty() || hasExpiredOnDataMajority(evidence)) {
      return null;
    }
    if (timer == null) {
      // Another witness stands in for a data member's report, so updateTimer has not started it.
      timer = startTimer();
    }
    return timer.isRunning()
        ? new RecoveryObstacle(
            RecoveryObstacle.Kind.IN_PROGRESS,
            missing,
            "waiting up to timing.witness_delay for "
                + missing
                + ", which may hold a later position")
        : null;
  }

  private Timer startTimer() {
    return timers.startTimer(timers.getTiming().witnessDelay());
  }

  /** The timers of a minority may predate a leader that those members never heard. */
  private static boolean hasExpiredOnDataMajority(Evidence evidence) {
    Membership membership = evidence.getMembership();
    int expiredCount =
        membership.countSeats(seat -> {
          PeerTable.PeerReport reporter = evidence.findReporter(seat);
          return reporter != null && reporter.report().witnessWaitExpired();
        });
    return expiredCount >= Quorum.getDataMajority(membership);
  }

  private static List<MemberName> listMissingWitnesses(Evidence evidence) {
    return evidence.listSilentWitnesses().stream()
        .filter(name -> evidence.findBestLog(other -> other.name().equals(name)).isEmpty())
        .toList();
  }
}
