package io.rejoindb.consensus.bootstrap;

import io.rejoindb.consensus.log.ReplicatedLog;
import io.rejoindb.consensus.model.BootstrapPlan;
import io.rejoindb.consensus.model.DurableState;
import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.MembershipEntry;
import io.rejoindb.consensus.model.Report;
import io.rejoindb.consensus.model.Seat;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.consensus.state.ReplicaContext;
import io.rejoindb.consensus.status.ReplicaEvent;
import io.rejoindb.consensus.status.RequestResult;
import java.util.List;

/** A data member's side of {@code init}: it stores the plan, and on activation writes entry 1. */
public final class PlanActivation {
  private static final LogPosition FIRST_POSITION = new LogPosition(new Term(1), new LogIndex(1));

  private final ReplicaContext context;
  private final ReplicatedLog log;

  public PlanActivation(ReplicaContext context, ReplicatedLog log) {
    this.context = context;
    this.log = log;
  }

  public RequestResult installPlan(BootstrapPlan plan) {
    DurableState current = context.state.getCurrent();
    if (current.history() != null) {
      return RequestResult.reject("the volume already holds history " + current.history().id());
    }
    Seat seat = plan.membership().findSeat(context.getName());
    if (seat == null || !seat.isListedIn(current.generations())) {
      return RequestResult.reject("the plan was made for another volume");
    }
    context.state.update(current.withPlan(plan));
    return RequestResult.accept("installed plan " + plan.historyId());
  }

  public RequestResult activatePlan(HistoryId historyId) {
    DurableState current = context.state.getCurrent();
    if (current.history() != null && current.history().id().equals(historyId)) {
      return RequestResult.accept("history " + historyId + " is active already");
    }
    if (current.history() != null
        || current.plan() == null
        || !current.plan().historyId().equals(historyId)) {
      return RequestResult.reject("the volume does not hold plan " + historyId);
    }
    context.state.update(current.withHistory(History.createInitial(historyId)));
    completeActivation();
    return RequestResult.accept("activated history " + historyId);
  }

  /**
   * A peer that is active under the stored plan proves that {@code init} recorded its activation.
   */
  public void onReport(Report report) {
    if (report.history() != null && context.state.getCurrent().plan() != null) {
      activatePlan(report.history().id());
    }
  }

  /**
   * Writes entry 1 if the plan is active, also after a crash between the two, and drops the plan.
   */
  public void completeActivation() {
    BootstrapPlan plan = context.state.getCurrent().plan();
    if (plan == null || context.getHistory() == null) {
      return;
    }
    if (log.getLastIndex().equals(LogIndex.ZERO)) {
      context.observeTerm(FIRST_POSITION.term());
      log.append(List.of(new MembershipEntry(FIRST_POSITION, plan.membership())));
      log.commitTo(FIRST_POSITION.index());
      context.emitEvent(
          ReplicaEvent.Kind.ACTIVATED,
          "created history " + plan.historyId() + " with " + plan.membership());
    }
    context.state.update(context.state.getCurrent().withPlan(null));
  }
}
