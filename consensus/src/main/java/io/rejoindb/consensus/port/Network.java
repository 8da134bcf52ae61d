package io.rejoindb.consensus.port;

import io.rejoindb.consensus.message.Envelope;
import io.rejoindb.consensus.model.Membership;
import io.rejoindb.consensus.model.Peer;

/** Connections to the other processes of the group. */
public interface Network {
  /** Sends {@code envelope} if the peer is connected and its queue has room, else drops it. */
  void send(Peer peer, Envelope envelope);

  /** Gives the names and last known addresses of the group's members, to connect to as well. */
  void setMembership(Membership membership);

  /** Returns the share of the packets to {@code peer} that were lost since the previous call. */
  default double takeLossRate(Peer peer) {
    return 0;
  }
}
