package io.rejoindb.consensus.port;

import io.rejoindb.consensus.message.Envelope;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Membership;
import io.rejoindb.consensus.model.Peer;
import java.util.Optional;

/** Connections to the other processes of the group. */
public interface Network {
  /** Sends {@code envelope} if the peer is connected and its queue has room, else drops it. */
  void send(Peer peer, Envelope envelope);

  /** Gives the names and last known addresses of the group's members, to connect to as well. */
  void setMembership(Membership membership);

  /** Returns the address that the address file or the DNS template has for {@code name}. */
  default Optional<Address> findListedAddress(MemberName name) {
    return Optional.empty();
  }

  /** Returns the share of the packets to {@code peer} that were lost since the previous call. */
  default double takeLossRate(Peer peer) {
    return 0;
  }
}
