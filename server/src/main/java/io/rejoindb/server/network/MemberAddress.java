package io.rejoindb.server.network;

import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.MemberName;

/** An address at which a process named {@code name} may listen. */
record MemberAddress(MemberName name, Address address) {
  @Override
  public String toString() {
    return name + " at " + address;
  }
}
