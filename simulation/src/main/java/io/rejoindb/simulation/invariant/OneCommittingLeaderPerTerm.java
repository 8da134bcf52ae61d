package io.rejoindb.simulation.invariant;

import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.consensus.port.ServingSession;
import io.rejoindb.simulation.host.CoreHost;
import io.rejoindb.simulation.host.Observer;
import io.rejoindb.simulation.kernel.Violation;
import java.util.HashMap;
import java.util.Map;

/** P4: at most one core serves in a term. Serving follows the term's first commit. */
public final class OneCommittingLeaderPerTerm implements Observer {
  private record HistoryTerm(HistoryId history, Term term) {}

  private final Map<HistoryTerm, CoreHost> leaders = new HashMap<>();

  @Override
  public void onServingStarted(CoreHost core, ServingSession session) {
    CoreHost other =
        leaders.putIfAbsent(new HistoryTerm(session.history().id(), session.term()), core);
    if (other != null && other != core) {
      throw Violation.createFor(this, core + " and " + other + " serve in term " + session.term());
    }
  }
}
