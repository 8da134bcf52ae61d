package io.rejoindb.server.gossip;

import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.MemberName;

/** A data member and the address at which it is believed to listen. */
public record MemberAddress(MemberName name, Address address) {}
