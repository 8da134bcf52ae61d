package io.rejoindb.consensus.recovery;

import io.rejoindb.consensus.model.AdmissionRecord;
import io.rejoindb.consensus.model.Membership;
import io.rejoindb.consensus.model.Quorum;
import io.rejoindb.consensus.model.Role;
import io.rejoindb.consensus.model.Seat;
import io.rejoindb.consensus.state.PeerTable;
import java.util.stream.Stream;

/**
 * What a recovery may do under a membership with suspended seats, in which every commit needs every
 * voter. journal/suspended-seats.md has the argument.
 */
final class SuspendedSeats {
  private SuspendedSeats() {}

  /**
   * Returns whether the recovery may go without the suspended members. A process cannot be cloned,
   * so any two such recoveries share one, which must store the membership of each.
   */
  static boolean areOptional(Evidence evidence) {
    Membership membership = evidence.getMembership();
    return Quorum.needsEveryVoter(membership)
        && 2 * countRunningVoters(evidence) > Quorum.getDataMajority(membership);
  }

  /**
   * Returns whether suspended members that have returned may take over from the silent voters. With
   * the running voters they are a majority of the data seats, so a recovery from clones would have
   * changed the log or the generation of one of them.
   */
  static boolean canReplaceSilentVoters(Evidence evidence) {
    Membership membership = evidence.getMembership();
    int returnedCount =
        membership.countSeats(seat -> seat.suspended() && hasUnchangedGeneration(evidence, seat));
    return returnedCount > 0
        && membership.countSeats(seat -> seat.isVoter() && !evidence.isHeard(seat)) > 0
        && areOptional(evidence)
        && countRunningVoters(evidence) + returnedCount >= Quorum.getDataMajority(membership)
        && isMembershipCommitted(evidence)
        // A silent leader's log may have made such a learner absent.
        && membership.countSeats(seat -> seat.role() == Role.LEARNER && !seat.suspended()) == 0;
  }

  /** Returns how many data voters are held by an admitted process that opened their generation. */
  private static int countRunningVoters(Evidence evidence) {
    return evidence
        .getMembership()
        .countSeats(seat -> {
          PeerTable.PeerReport reporter = evidence.findReporter(seat);
          AdmissionRecord admission = reporter == null ? null : reporter.report().admission();
          return seat.isVoter()
              && !seat.isWitness()
              && !seat.vacant()
              && admission != null
              && seat.isListedIn(admission.openedGenerations());
        });
  }

  private static boolean hasUnchangedGeneration(Evidence evidence, Seat seat) {
    PeerTable.PeerReport reporter = evidence.findReporter(seat);
    return reporter != null
        && evidence.hasUsableVolume(seat)
        && seat.isHeldBy(reporter.report().generation());
  }

  /** Otherwise another leader's log may have made the suspended members absent instead. */
  private static boolean isMembershipCommitted(Evidence evidence) {
    return evidence.getValid().stream()
        .flatMap(other -> Stream.ofNullable(other.report().committedPrefix()))
        .anyMatch(committed -> !evidence.getLatest().position().isAfter(committed.position()));
  }
}
