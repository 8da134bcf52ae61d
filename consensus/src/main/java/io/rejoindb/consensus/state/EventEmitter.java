package io.rejoindb.consensus.state;

import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.port.ReplicaListener;
import io.rejoindb.consensus.port.StopReason;
import io.rejoindb.consensus.status.ReplicaEvent;

/** Reports the core's decisions to its host. */
public final class EventEmitter {
  private final ReplicaState state;
  private final ReplicaListener listener;

  public EventEmitter(ReplicaState state, ReplicaListener listener) {
    this.state = state;
    this.listener = listener;
  }

  /** Emits an event about this member. */
  public void emitEvent(ReplicaEvent.Kind kind, String detail) {
    emitEvent(kind, state.getName(), detail);
  }

  public void emitEvent(ReplicaEvent.Kind kind, MemberName member, String detail) {
    emitEvent(new ReplicaEvent(kind, member, detail));
  }

  public void emitEvent(ReplicaEvent event) {
    listener.onEvent(event);
  }

  /** Stops serving the history, and so has the other members stop, until a forced recovery. */
  public void stopGroup(String evidence) {
    if (state.findDivergence() == null) {
      state.saveDivergence(evidence);
      emitEvent(ReplicaEvent.Kind.DIVERGED, evidence);
    }
  }

  /** Stops the core, and tells the host why, unless it has stopped already. */
  public void stopCore(StopReason reason, String detail) {
    if (!state.isStopped()) {
      state.stop();
      listener.onStopped(reason, detail);
    }
  }
}
