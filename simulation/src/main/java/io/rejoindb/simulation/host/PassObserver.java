package io.rejoindb.simulation.host;

import io.rejoindb.consensus.message.Envelope;
import io.rejoindb.consensus.model.AgreedTime;
import io.rejoindb.consensus.model.Peer;

/**
 * Also sees what happens in nearly every pass of a core. These calls are too frequent to go to all
 * observers.
 */
public interface PassObserver extends Observer {
  default void onMessageSent(CoreHost core, Peer recipient, Envelope envelope) {}

  /** The core is about to handle {@code envelope}. */
  default void onMessageReceived(CoreHost core, Peer sender, Envelope envelope) {}

  /** A request that the serving core executed now would use {@code time}. */
  default void onTimeRead(CoreHost core, AgreedTime time) {}
}
