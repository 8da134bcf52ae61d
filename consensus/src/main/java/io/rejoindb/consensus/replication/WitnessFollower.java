package io.rejoindb.consensus.replication;

import io.rejoindb.consensus.log.WitnessLog;
import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.consensus.state.ReplicaState;

/** A witness's side of replication. */
public final class WitnessFollower {
  private final ReplicaState state;
  private final WitnessLog log;
  private final LeaderLink link;

  public WitnessFollower(ReplicaState state, WitnessLog log, LeaderLink link) {
    this.state = state;
    this.log = log;
    this.link = link;
  }

  public void onUpdate(Peer sender, Term term, Message.WitnessUpdate update) {
    if (link.acceptLeader(sender, term, update.readRound())) {
      LogPosition heldPosition = log.getLastPosition();
      log.accept(update);
      if (heldPosition.equals(log.getLastPosition())) {
        link.requestResponse();
      }
    }
  }

  public void flush() {
    LogPosition durable = log.getDurablePosition();
    link.flush(durable.term().equals(state.getTerm()) ? durable.index() : LogIndex.ZERO);
  }
}
