package io.rejoindb.server.network;

import io.rejoindb.consensus.message.Envelope;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.model.Reachability;

/** The network events of one core; see the methods of the same names in {@code Replica}. */
public interface PeerListener {
  void onPeerConnected(Peer peer);

  void onPeerDisconnected(Peer peer);

  void onConnectionRefused(Address address);

  default void setReachability(Reachability reachability) {}

  /** Returns whether clients are redirected to this core. */
  default boolean isLeader() {
    return false;
  }

  default void onPartialMessage(Peer sender) {}

  void onMessage(Peer sender, Envelope envelope);
}
