package io.rejoindb.consensus.recovery;

import static java.util.Objects.requireNonNull;

import io.rejoindb.consensus.model.AdmissionRecord;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Membership;
import io.rejoindb.consensus.model.Quorum;
import io.rejoindb.consensus.model.Report;
import io.rejoindb.consensus.model.Role;
import io.rejoindb.consensus.model.Seat;
import io.rejoindb.consensus.state.PeerTable;
import java.util.List;

/**
 * What a recovery may do under a membership with suspended seats, in which every commit needs every
 * voter. journal/suspended-seats.md has the argument.
 */
final class SuspendedSeats {
  /** A takeover lacks only one voter, so it includes one of any two. */
  private static final int MIN_RUNNING_VOTER_COUNT = 2;

  private SuspendedSeats() {}

  /**
   * Returns whether the recovery may go without the suspended members. A process cannot be cloned,
   * so such a recovery shares one with every takeover, and that process excludes one of the two.
   */
  static boolean areOptional(Evidence evidence) {
    Membership membership = evidence.getMembership();
    return Quorum.needsEveryVoter(membership)
        && membership.countSeats(
                seat -> isRunningVoter(evidence, seat) || isWitnessWithoutTakeover(evidence, seat))
            >= MIN_RUNNING_VOTER_COUNT;
  }

  /**
   * Returns whether suspended members that have returned may take over from a voter that is silent
   * or runs on another volume. With the running data voters they are a majority of the data seats,
   * so a recovery from clones would have changed the log or the generation of one of them.
   */
  static boolean canReplaceSilentVoters(Evidence evidence) {
    Membership membership = evidence.getMembership();
    int returnedCount =
        membership.countSeats(seat -> seat.suspended() && hasUnchangedGeneration(evidence, seat));
    List<MemberName> unseen = evidence.listMembersWithUnseenVolume();
    List<Seat> failedVoters =
        membership.seats().stream()
            .filter(seat -> seat.isVoter() && !isRunningVoter(evidence, seat))
            .toList();
    return returnedCount > 0
        && failedVoters.size() == 1
        && failedVoters.stream()
            .anyMatch(seat -> !evidence.isHeard(seat) || unseen.contains(seat.name()))
        && areOptional(evidence)
        // Otherwise another leader's log may have made the suspended members absent instead.
        && evidence.isMembershipCommitted()
        // A silent leader's log may have made such a learner absent.
        && membership.countSeats(seat -> seat.role() == Role.LEARNER && !seat.suspended()) == 0;
  }

  /**
   * Returns whether an admitted process that opened the generation of a voter's {@code seat} holds
   * it. A witness need not store a recovery's membership, so it counts only until it has promised.
   */
  private static boolean isRunningVoter(Evidence evidence, Seat seat) {
    return hasAdmittedVoterProcess(evidence, seat)
        && (!seat.isWitness() || hasUnchangedGeneration(evidence, seat));
  }

  /**
   * Returns whether a witness's process has promised only to other recoveries than takeovers, as in
   * a Prepare that failed. No takeover has its promise then, and none can get it.
   */
  private static boolean isWitnessWithoutTakeover(Evidence evidence, Seat seat) {
    return seat.isWitness()
        && hasAdmittedVoterProcess(evidence, seat)
        && !requireNonNull(evidence.findReporter(seat)).report().has(Report.Flag.PROMISED_TAKEOVER);
  }

  private static boolean hasAdmittedVoterProcess(Evidence evidence, Seat seat) {
    PeerTable.PeerReport reporter = evidence.findReporter(seat);
    AdmissionRecord admission = reporter == null ? null : reporter.report().admission();
    return seat.isVoter()
        && !seat.vacant()
        && admission != null
        && seat.isListedIn(admission.openedGenerations());
  }

  private static boolean hasUnchangedGeneration(Evidence evidence, Seat seat) {
    PeerTable.PeerReport reporter = evidence.findReporter(seat);
    return reporter != null
        && evidence.hasUsableVolume(seat)
        && seat.isHeldBy(reporter.report().generation());
  }
}
