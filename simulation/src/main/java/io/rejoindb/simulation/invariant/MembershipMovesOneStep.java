package io.rejoindb.simulation.invariant;

import io.rejoindb.consensus.model.Membership;
import io.rejoindb.consensus.model.Quorum;
import io.rejoindb.consensus.model.Role;
import io.rejoindb.consensus.model.Seat;
import io.rejoindb.simulation.invariant.CommittedLog.Change;
import io.rejoindb.simulation.invariant.CommittedLog.Origin;
import io.rejoindb.simulation.kernel.Violation;
import java.util.Objects;

/** Rules 2 and 4, on each pair of consecutive committed memberships. */
public final class MembershipMovesOneStep implements CommittedLog.Listener {
  @Override
  public void onMembershipCommitted(Change change) {
    Membership previous = change.previous();
    if (previous == null || change.origin() == Origin.OPERATOR) {
      return;
    }
    for (int i = 0; i < previous.seats().size(); i++) {
      Seat before = previous.seats().get(i);
      Seat after = change.entry().membership().seats().get(i);
      if (!isLegalStep(previous, before, after, change.origin())) {
        throw Violation.createFor(
            this, before + " becomes " + after + " at " + change.entry().position());
      }
    }
  }

  private static boolean isLegalStep(Membership previous, Seat before, Seat after, Origin origin) {
    if (!before.name().equals(after.name())) {
      return before.isAbsent() && !after.isVoter();
    }
    int distance = after.role().ordinal() - before.role().ordinal();
    if (origin == Origin.RECOVERY) {
      return after.role() == Role.LEARNER
          || distance == 0
          || (before.isWitness()
              && before.removable()
              && after.isAbsent()
              && Quorum.needsEveryVoter(previous));
    }
    boolean sameGeneration = Objects.equals(before.generation(), after.generation());
    return Math.abs(distance) <= 1 && (sameGeneration || !after.isVoter());
  }
}
