package io.rejoindb.consensus.membership;

import static io.rejoindb.consensus.model.Invariants.checkInvariant;

import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Membership;
import io.rejoindb.consensus.model.Quorum;
import io.rejoindb.consensus.model.Seat;
import io.rejoindb.consensus.replication.ProgressTable;
import io.rejoindb.consensus.status.ReplicaEvent;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Collects single steps for one membership entry, each of which keeps a quorum that can acknowledge
 * it.
 */
final class MembershipChange {
  private final ProgressTable followers;
  private final List<ReplicaEvent> events = new ArrayList<>();
  private final List<Runnable> appendCallbacks = new ArrayList<>();
  private final Set<MemberName> movedMembers = new HashSet<>();
  private Membership membership;

  MembershipChange(ProgressTable followers) {
    this.followers = followers;
    this.membership = followers.getMembership();
  }

  Membership getMembership() {
    return membership;
  }

  List<ReplicaEvent> getEvents() {
    return events;
  }

  boolean hasMoved(Seat seat) {
    return movedMembers.contains(seat.name());
  }

  boolean isProposable() {
    return !events.isEmpty() && Quorum.isReached(membership, followers::canAcknowledge);
  }

  /** Replaces {@code seat} if {@code spareVoterCount} responsive voters beyond a quorum remain. */
  boolean tryStep(
      Seat seat, Seat next, int spareVoterCount, ReplicaEvent.Kind kind, String detail) {
    if (Quorum.countSpareVoters(
            membership.replaceSeat(seat.name(), next), followers::canAcknowledge)
        < spareVoterCount) {
      return false;
    }
    addStep(seat, next, kind, detail);
    return true;
  }

  void addStep(Seat seat, Seat next, ReplicaEvent.Kind kind, String detail) {
    checkInvariant(
        movedMembers.add(seat.name())
            && Math.abs(seat.role().ordinal() - next.role().ordinal()) <= 1
            && (seat.role() == next.role() || !(seat.suspended() || next.suspended())),
        "a member moves one step in an entry",
        next);
    membership = membership.replaceSeat(seat.name(), next);
    addEvent(kind, seat.name(), detail + "; was " + seat + ", becomes " + next);
  }

  /** Defers a step's side effect, since a change may be planned many times before its append. */
  void addAppendCallback(Runnable callback) {
    appendCallbacks.add(callback);
  }

  void runAppendCallbacks() {
    appendCallbacks.forEach(Runnable::run);
  }

  void addEvent(ReplicaEvent.Kind kind, MemberName name, String detail) {
    events.add(new ReplicaEvent(kind, name, detail));
  }
}
