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
import io.rejoindb.consensus.state.EventEmitter;
import io.rejoindb.consensus.state.ReplicaState;
import io.rejoindb.consensus.status.ReplicaEvent;
import io.rejoindb.consensus.status.RequestResult;
import java.util.List;

/** A data member's side of {@code init}: it stores the plan, and on activation writes entry 1. */
public final class PlanActivation {
  private static final LogPosition FIRST_POSITION = new LogPosition(new Term(1), new LogIndex(1));

  private final ReplicaState state;
  private final EventEmitter events;
  private final ReplicatedLog log;

  public PlanActivation(ReplicaState state, EventEmitter events, ReplicatedLog log) {
    this.state = state;
    this.events = events;
    this.log = log;
  }

  public RequestResult installPlan(BootstrapPlan plan) {
    DurableState current = state.getCurrent();
    if (current.history() != null) {
      return RequestResult.reject("the volume already holds history " + current.history().id());
    }
    Seat seat = plan.membership().findSeat(state.getName());
    if (seat == null || !seat.isListedIn(current.generations())) {
      return RequestResult.reject("the plan was made for another volume");
    }
    state.savePlan(plan);
    return RequestResult.accept("installed plan " + plan.historyId());
  }

  public RequestResult activatePlan(HistoryId historyId) {
    DurableState current = state.getCurrent();
    if (current.history() != null && current.history().id().equals(historyId)) {
      return RequestResult.accept("history " + historyId + " is active already");
    }
    if (current.history() != null
        || current.plan() == null
        || !current.plan().historyId().equals(historyId)) {
      return RequestResult.reject("the volume does not hold plan " + historyId);
    }
    state.saveHistory(History.createInitial(historyId), current.plan());
    completeActivation();
    return RequestResult.accept("activated history " + historyId);
  }

  /**
   * A peer that is active under the stored plan proves that {@code init} recorded its activation.
   */
  public void onReport(Report report) {
    if (report.history() != null && state.getCurrent().plan() != null) {
      activatePlan(report.history().id());
    }
  }

  /**
   * Writes entry 1 if the plan is active, also after a crash between the two, and drops the plan.
   */
  public void completeActivation() {
    BootstrapPlan plan = state.getCurrent().plan();
    if (plan == null || state.getHistory() == null) {
      return;
    }
    if (log.getLastIndex().equals(LogIndex.ZERO)) {
      state.observeTerm(FIRST_POSITION.term());
      log.append(List.of(new MembershipEntry(FIRST_POSITION, plan.membership())));
      log.commitTo(FIRST_POSITION.index());
      events.emitEvent(
          ReplicaEvent.Kind.ACTIVATED,
          "created history " + plan.historyId() + " with " + plan.membership());
    }
    state.savePlan(null);
  }
}
