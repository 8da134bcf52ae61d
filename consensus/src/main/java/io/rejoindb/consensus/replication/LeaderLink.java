package io.rejoindb.consensus.replication;

import io.rejoindb.consensus.log.LogView;
import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.consensus.state.ReplicaContext;
import org.jspecify.annotations.Nullable;

/** The acknowledgements that a follower or a witness owes to the leader of the current term. */
public final class LeaderLink {
  private final ReplicaContext context;
  private final LogView log;
  private @Nullable Peer leader;
  private long readRound;
  private LogIndex reportedMatchIndex = LogIndex.ZERO;
  private boolean responseDue;

  LeaderLink(ReplicaContext context, LogView log) {
    this.context = context;
    this.log = log;
    context.addRoleReset(() -> {
      leader = null;
      readRound = 0;
      reportedMatchIndex = LogIndex.ZERO;
      responseDue = false;
    });
  }

  /** Takes {@code sender} as the leader, unless its term has ended, which it is then told. */
  boolean acceptLeader(Peer sender, Term term, long round) {
    if (context.getTerm().isAfter(term)) {
      context.send(sender, new Message.AppendResponse(LogIndex.ZERO, LogIndex.ZERO, 0, null));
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
    responseDue |= round > readRound;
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
    if (leader != null) {
      reportedMatchIndex = matchIndex;
      context.send(
          leader,
          new Message.AppendResponse(matchIndex, log.getCommitIndex(), readRound, mismatch));
    }
  }
}
