package io.rejoindb.simulation.network;

import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.model.Peer;

/** Selects the messages that the network drops. */
@FunctionalInterface
public interface MessageFilter {

  boolean matches(Peer sender, Peer recipient, Message message);
}
