package io.rejoindb.consensus.replication;

import io.rejoindb.consensus.log.LogView;
import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.consensus.model.Timing;
import io.rejoindb.consensus.state.Messenger;
import io.rejoindb.consensus.state.ReplicaState;
import io.rejoindb.consensus.state.Timers;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The acknowledgements that a follower or a witness owes to the leader of the current term. */
public final class LeaderLink {
  private final ReplicaState state;
  private final Timers timers;
  private final Messenger messenger;
  private final Timing timing;
  private final LogView log;
  private final Supplier<Message.@Nullable ClockSample> createClockSample;
  private @Nullable Peer leader;
  private long readRound;
  private LogIndex reportedMatchIndex = LogIndex.ZERO;
  private boolean responseDue;

  /** When the first message since the last response arrived. */
  private long unansweredSinceTime = Timers.NEVER;

  public LeaderLink(
      ReplicaState state,
      Timers timers,
      Messenger messenger,
      LogView log,
      Supplier<Message.@Nullable ClockSample> createClockSample) {
    this.state = state;
    this.timers = timers;
    this.messenger = messenger;
    this.timing = timers.getTiming();
    this.log = log;
    this.createClockSample = createClockSample;
    state.addRoleListener(_ -> {
      leader = null;
      readRound = 0;
      reportedMatchIndex = LogIndex.ZERO;
      responseDue = false;
      unansweredSinceTime = Timers.NEVER;
    });
  }

  /** Takes {@code sender} as the leader, unless its term has ended, which it is then told. */
  boolean acceptLeader(Peer sender, Term term, long round) {
    if (state.getTerm().isAfter(term)) {
      messenger.send(
          sender,
          new Message.AppendResponse(
              LogIndex.ZERO, LogIndex.ZERO, 0, null, Message.ClockSample.NONE));
      return false;
    }
    state.observeTerm(term);
    if (state.isLeader() || (leader != null && !leader.equals(sender))) {
      // Two leaders in one term: possible only beyond the fault bound. A new term ends both.
      state.observeTerm(term.next());
      return false;
    }
    leader = sender;
    recordContact(sender);
    responseDue |= round > readRound;
    readRound = Math.max(readRound, round);
    return true;
  }

  boolean isLeader(Peer peer) {
    return peer.equals(leader);
  }

  void recordContact(Peer currentLeader) {
    state.followLeader(currentLeader);
    long now = timers.now();
    unansweredSinceTime = Math.min(unansweredSinceTime, now);
    // Entries are acknowledged only after their sync, and heartbeats may be queued behind them.
    responseDue |= now - unansweredSinceTime >= timing.heartbeatInterval();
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
      messenger.send(
          leader,
          new Message.AppendResponse(
              matchIndex, log.getCommitIndex(), readRound, mismatch, createClockSample.get()));
    }
  }
}
