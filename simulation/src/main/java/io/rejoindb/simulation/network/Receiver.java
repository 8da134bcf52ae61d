package io.rejoindb.simulation.network;

import io.rejoindb.consensus.Replica;
import io.rejoindb.consensus.message.Envelope;
import io.rejoindb.consensus.model.Peer;
import java.util.function.Consumer;

/** The core behind an {@link Endpoint}. */
public interface Receiver {
  /** Hands an event to the core, at once or when its process resumes. */
  void deliver(Consumer<Replica> event);

  /** Hands a message to the core, like any other event. */
  void deliverMessage(Peer sender, Envelope envelope);

  boolean isPaused();
}
