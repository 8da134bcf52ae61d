package io.rejoindb.transport;

import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.MemberName;
import java.util.UUID;

/**
 * An operating system process at one end of a connection. It may host several cores, each with a
 * process id of its own.
 *
 * @param instanceId drawn at random when the process starts
 * @param address the host and base port that the process advertises
 */
public record ProcessInfo(MemberName name, UUID instanceId, Address address) {
  @Override
  public String toString() {
    return name + " at " + address;
  }
}
