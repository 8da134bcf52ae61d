package io.rejoindb.server.network;

import io.rejoindb.consensus.message.Envelope;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.Peer;

/** The network events of one core; see the methods of the same names in {@code Replica}. */
public interface PeerListener {
  void onPeerConnected(Peer peer);

  void onPeerDisconnected(Peer peer);

  void onConnectionRefused(Address address);

  /** Repeats while a connected process has this one's name and advertised address. */
  default void onAddressShared() {}

  void onMessage(Peer sender, Envelope envelope);
}
