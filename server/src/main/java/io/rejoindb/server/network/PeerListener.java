package io.rejoindb.server.network;

import io.rejoindb.consensus.message.Envelope;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.Peer;

/** The network events of one core; see the methods of the same names in {@code Replica}. */
public interface PeerListener {
  void onPeerConnected(Peer peer);

  void onPeerDisconnected(Peer peer);

  void onConnectionRefused(Address address);

  /** Repeats while this process's advertised address may lead to another process, or to none. */
  default void onAddressLost() {}

  void onMessage(Peer sender, Envelope envelope);
}
