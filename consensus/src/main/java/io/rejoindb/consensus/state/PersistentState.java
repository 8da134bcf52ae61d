package io.rejoindb.consensus.state;

import static io.rejoindb.consensus.model.Invariants.checkInvariant;

import io.rejoindb.consensus.model.DurableState;
import io.rejoindb.consensus.port.ReplicaStorage;

/** The {@link DurableState} in effect, and the last one known to be on the volume. */
public final class PersistentState {
  private final ReplicaStorage storage;
  private final WriteTracker writes;
  private final Timers timers;
  private final boolean writable;
  private DurableState current;
  private DurableState durable;

  PersistentState(
      DurableState initial,
      boolean writable,
      ReplicaStorage storage,
      WriteTracker writes,
      Timers timers) {
    this.current = initial;
    this.durable = initial;
    this.writable = writable;
    this.storage = storage;
    this.writes = writes;
    this.timers = timers;
  }

  public DurableState getCurrent() {
    return current;
  }

  public DurableState getDurable() {
    return durable;
  }

  /** Takes effect at once, and is saved in order with the log. */
  public void update(DurableState next) {
    checkInvariant(!current.term().isAfter(next.term()), "the term never decreases", next);
    current = next;
    if (writable) {
      storage.saveState(next, writes.trackWrite(() -> markDurable(next)));
    } else {
      markDurable(next);
    }
  }

  boolean isGenerationDurable() {
    return current.generations().getLast().equals(durable.generations().getLast());
  }

  private void markDurable(DurableState saved) {
    durable = saved;
    timers.requestReview();
  }
}
