package io.rejoindb.consensus.replication;

import io.rejoindb.consensus.log.ReplicatedLog;
import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.consensus.model.Timing;
import io.rejoindb.consensus.port.ProposalCallback;
import io.rejoindb.consensus.state.ReplicaState;
import io.rejoindb.consensus.state.Timer;
import io.rejoindb.consensus.state.Timers;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Gives each proposal its outcome, also after this process has stopped leading. */
public final class ProposalTracker {
  /** How many election timeouts a former leader waits to learn an outcome. */
  private static final int OUTCOME_TIMEOUT = 4;

  private record Proposal(
      @Nullable History history, LogPosition position, ProposalCallback callback) {}

  private final ReplicaState state;
  private final Timing timing;
  private final ReplicatedLog log;
  private final Deque<Proposal> proposals = new ArrayDeque<>();
  private Term endedTerm = Term.ZERO;
  private final Timer outcomeTimer;

  public ProposalTracker(ReplicaState state, Timers timers, ReplicatedLog log) {
    this.state = state;
    this.outcomeTimer = timers.createTimer();
    this.timing = timers.getTiming();
    this.log = log;
  }

  public void add(LogPosition position, ProposalCallback callback) {
    proposals.addLast(new Proposal(state.getHistory(), position, callback));
  }

  public void onLeadershipEnded(Term term) {
    endedTerm = term;
    outcomeTimer.start(OUTCOME_TIMEOUT * timing.electionTimeout());
  }

  public void flush() {
    while (!proposals.isEmpty()) {
      LogPosition position = proposals.getFirst().position();
      if (!Objects.equals(proposals.getFirst().history(), state.getHistory())) {
        // What a forced history commits says nothing about the history that the client wrote to.
        proposals.removeFirst().callback().onOutcomeUnknown();
      } else if (log.getCommitIndex().isAtLeast(position.index())) {
        completeCommittedIndex(proposals.removeFirst());
      } else if (log.getCommitPosition().term().isAfter(position.term())) {
        proposals.removeFirst().callback().onNotApplied();
      } else if (state.isStopped()
          || (!position.term().isAfter(endedTerm) && !outcomeTimer.isRunning())) {
        proposals.removeFirst().callback().onOutcomeUnknown();
      } else {
        return;
      }
    }
  }

  private void completeCommittedIndex(Proposal proposal) {
    LogPosition committed = log.findPosition(proposal.position().index());
    if (committed == null) {
      proposal.callback().onOutcomeUnknown();
    } else if (committed.equals(proposal.position())) {
      proposal.callback().onCommitted(committed);
    } else {
      proposal.callback().onNotApplied();
    }
  }
}
