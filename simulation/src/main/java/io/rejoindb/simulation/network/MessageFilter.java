package io.rejoindb.simulation.network;

import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.model.Peer;

/** Selects the messages that a scripted trace drops. */
@FunctionalInterface
public interface MessageFilter {
  MessageFilter NONE = (_, _, _) -> false;

  boolean matches(Peer sender, Peer recipient, Message message);
}
