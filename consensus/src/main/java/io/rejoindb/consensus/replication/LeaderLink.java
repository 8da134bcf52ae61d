package io.rejoindb.consensus.replication;

import io.rejoindb.consensus.log.LogView;
import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.consensus.state.ReplicaContext;
import io.rejoindb.consensus.state.Timers;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The acknowledgements that a follower or a witness owes to the leader of the current term. */
public final class LeaderLink {
  private final ReplicaContext context;
  private final LogView log;
  private final Supplier<Message.@Nullable ClockSample> createClockSample;
  private @Nullable Peer leader;
  private long readRound;
  private LogIndex reportedMatchIndex = LogIndex.ZERO;
  private boolean responseDue;

  /** When the first message since the last response arrived. */
  private long unansweredSinceTime = Timers.NEVER;

  LeaderLink(
      ReplicaContext context,
      LogView log,
      Supplier<Message.@Nullable ClockSample> createClockSample) {
    this.context = context;
    this.log = log;
    this.createClockSample = createClockSample;
    context.addRoleReset(() -> {
      leader = null;
      readRound = 0;
      reportedMatchIndex = LogIndex.ZERO;
      responseDue = false;
      unansweredSinceTime = Timers.NEVER;
    });
  }

  /** Takes {@code sender} as the leader, unless its term has ended, which it is then told. */
  boolean acceptLeader(Peer sender, Term term, long round) {
    if (context.getTerm().isAfter(term)) {
      context.send(sender, new Message.AppendResponse(LogIndex.ZERO, LogIndex.ZERO, 0, null, null));
      return false;
    }
    context.observeTerm(term);
    if (context.leaderContact.isSelfLeading() || (leader != null && !leader.equals(sender))) {
      // Two leaders in one term: possible only beyond the fault bound. A new term ends both.
      context.observeTerm(term.next());
      return false;
    }
    leader = sender;
    context.leaderContact.recordContact(sender);
    long now = context.timers.now();
    unansweredSinceTime = Math.min(unansweredSinceTime, now);
    // Entries are acknowledged only after their sync, and heartbeats may be queued behind them.
    responseDue |=
        round > readRound || now - unansweredSinceTime >= context.timing.heartbeatInterval();
    readRound = Math.max(readRound, round);
    return true;
  }

  void requestResponse() {
    responseDue = true;
  }

  /** Sends one response for the whole pass, if the leader is waiting for anything in it. */
  void flush(LogIndex matchIndex) {
    if (responseDue || matchIndex.isAfter(reportedMatchIndex)) {
      sendResponse(matchIndex, null);
    }
  }

  void sendResponse(LogIndex matchIndex, Message.@Nullable Mismatch mismatch) {
    responseDue = false;
    unansweredSinceTime = Timers.NEVER;
    if (leader != null) {
      reportedMatchIndex = matchIndex;
      context.send(
          leader,
          new Message.AppendResponse(
              matchIndex, log.getCommitIndex(), readRound, mismatch, createClockSample.get()));
    }
  }
}
