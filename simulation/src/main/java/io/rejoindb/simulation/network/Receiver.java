package io.rejoindb.simulation.network;

import io.rejoindb.consensus.Replica;
import java.util.function.Consumer;

/** The core behind an {@link Endpoint}. */
public interface Receiver {
  /** Hands an event to the core, at once or when its process resumes. */
  void deliver(Consumer<Replica> event);

  boolean isPaused();
}
