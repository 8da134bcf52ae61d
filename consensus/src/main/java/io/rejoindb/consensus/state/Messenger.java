package io.rejoindb.consensus.state;

import io.rejoindb.consensus.message.Envelope;
import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.port.Network;

/** Sends messages under the current history, generation and term. */
public final class Messenger {
  private final ReplicaState state;
  private final PeerTable peers;
  private final Network network;

  public Messenger(ReplicaState state, PeerTable peers, Network network) {
    this.state = state;
    this.peers = peers;
    this.network = network;
  }

  /** Sends {@code message}, unless the current generation is not durable yet. */
  public void send(Peer peer, Message message) {
    if (!state.isStopped() && state.isGenerationDurable()) {
      History history = state.getHistory();
      network.send(
          peer,
          new Envelope(
              history == null ? null : history.id(),
              state.getGeneration(),
              state.getTerm(),
              message));
    }
  }

  public void broadcast(Message message) {
    peers.getConnectedPeers().forEach(peer -> send(peer, message));
  }
}
