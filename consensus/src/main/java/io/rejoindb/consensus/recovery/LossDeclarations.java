package io.rejoindb.consensus.recovery;

import static java.util.Objects.requireNonNull;

import io.rejoindb.consensus.log.LogView;
import io.rejoindb.consensus.model.Generation;
import io.rejoindb.consensus.model.LossDeclaration;
import io.rejoindb.consensus.model.MembershipEntry;
import io.rejoindb.consensus.model.Seat;
import io.rejoindb.consensus.state.ReplicaContext;
import io.rejoindb.consensus.status.ReplicaEvent;
import io.rejoindb.consensus.status.RequestResult;

/**
 * Keeps the operator's {@code declare-lost} until the member is absent, readmitted or heard from.
 */
public final class LossDeclarations {
  private final ReplicaContext context;
  private final LogView log;

  public LossDeclarations(ReplicaContext context, LogView log) {
    this.context = context;
    this.log = log;
  }

  public RequestResult declareLost(LossDeclaration declaration) {
    if ((declaration.name().equals(context.getName()) && context.ownsVolume())
        || isHeard(declaration)) {
      return RequestResult.reject(declaration.name() + " is running");
    }
    if (isObsolete(declaration)) {
      return RequestResult.reject(
          "generation "
              + declaration.generation()
              + " of "
              + declaration.name()
              + " no longer has a seat");
    }
    if (context.declarations.add(declaration)) {
      context.timers.requestReview();
      context.emitEvent(
          ReplicaEvent.Kind.DECLARED_LOST,
          declaration.name(),
          "generation " + declaration.generation());
    }
    return RequestResult.accept(declaration.name() + " is declared lost");
  }

  public void review() {
    context.declarations.removeIf(declaration -> isObsolete(declaration) || isHeard(declaration));
  }

  private boolean isHeard(LossDeclaration declaration) {
    return context.peers.listRecentReports().stream()
        .anyMatch(
            other -> other.name().equals(declaration.name()) && other.report().representsMember());
  }

  private boolean isObsolete(LossDeclaration declaration) {
    MembershipEntry committed = log.findCommittedMembership();
    if (committed == null) {
      return false;
    }
    Seat seat = committed.membership().findSeat(declaration.name());
    if (seat == null) {
      return requireNonNull(log.findLatestMembership()).membership().findSeat(declaration.name())
          == null;
    }
    Generation generation = seat.generation();
    return generation != null
        && (generation.number() > declaration.generation().number()
            || (seat.isAbsent() && declaration.appliesTo(seat)));
  }
}
