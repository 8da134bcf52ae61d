package io.rejoindb.consensus.recovery;

import static java.util.Objects.requireNonNull;

import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Report;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.consensus.state.ReplicaState;
import io.rejoindb.consensus.state.Timer;
import io.rejoindb.consensus.state.Timers;
import io.rejoindb.consensus.status.RecoveryObstacle;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gives a witness the witness delay to report its position, since matching volumes may be older
 * copies. The wait for a single witness is bounded, because no one process may block intact
 * volumes. Every data member runs a timer and reports its expiry, so the wait ends while any one of
 * them keeps running.
 */
final class WitnessWait {
  private final ReplicaState state;
  private final Timers timers;

  private @Nullable Wait wait;

  /**
   * A wait starts again if a leader may have served unnoticed. Another member's recovery raises the
   * {@code term}, and an election needs some of the {@code provenMembers}.
   */
  private record Wait(Timer timer, Term term, List<MemberName> provenMembers) {}

  WitnessWait(ReplicaState state, Timers timers) {
    this.state = state;
    this.timers = timers;
  }

  void reset() {
    wait = null;
    state.setWitnessWaitExpired(false);
  }

  /** Only this process can lead in the term of its own Prepare, so a retry does not wait again. */
  void onPrepareStarted() {
    if (wait != null) {
      wait = new Wait(wait.timer(), state.getTerm(), wait.provenMembers());
    }
  }

  /** Starts the timer once only a witness's report is missing, and publishes its expiry. */
  void updateTimer(Evidence evidence) {
    if (wait != null && mayHaveMissedLeader(evidence, wait)) {
      wait = null;
    }
    if (wait == null
        && !listMissingWitnesses(evidence).isEmpty()
        && RecoveryConditions.hasRequiredReports(evidence)) {
      wait = startWait(evidence);
    }
    state.setWitnessWaitExpired(wait != null && !wait.timer().isRunning());
  }

  private boolean mayHaveMissedLeader(Evidence evidence, Wait wait) {
    return !state.getTerm().equals(wait.term())
        || !listProvenMembers(evidence).containsAll(wait.provenMembers())
        || evidence.getAll().stream().anyMatch(other -> other.report().leader() != null);
  }

  /** The report of a proven process outlives it, so a member with a newer process is omitted. */
  private static List<MemberName> listProvenMembers(Evidence evidence) {
    return evidence.listMembers(seat ->
        evidence.isHeard(seat)
            && evidence.getValid().stream()
                .filter(other -> other.name().equals(seat.name()))
                .allMatch(other -> other.report().has(Report.Flag.PROVEN)));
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
    if (missing.isEmpty() || hasExpiredOnAnyVoter(evidence)) {
      return null;
    }
    if (wait == null) {
      // Another witness stands in for a data member's report, so updateTimer has not started it.
      wait = startWait(evidence);
    }
    return wait.timer().isRunning()
        ? new RecoveryObstacle(
            RecoveryObstacle.Kind.IN_PROGRESS,
            missing,
            "waiting up to timing.witness_delay for "
                + missing
                + ", which may hold a later position")
        : null;
  }

  private Wait startWait(Evidence evidence) {
    return new Wait(
        timers.startTimer(timers.getTiming().witnessDelay()),
        state.getTerm(),
        listProvenMembers(evidence));
  }

  /** A recovery needs no promise from an absent member, which would therefore not notice it. */
  private static boolean hasExpiredOnAnyVoter(Evidence evidence) {
    return evidence.getMembership().seats().stream()
        .filter(seat -> seat.isVoter() && evidence.hasMatchingVolume(seat))
        .anyMatch(
            seat -> requireNonNull(evidence.findReporter(seat)).report().witnessWaitExpired());
  }

  private static List<MemberName> listMissingWitnesses(Evidence evidence) {
    return evidence.listSilentWitnesses().stream()
        .filter(name -> evidence.findBestLog(other -> other.name().equals(name)).isEmpty())
        .toList();
  }
}
