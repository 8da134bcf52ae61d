package io.rejoindb.transport;

import io.rejoindb.config.Ports;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.testbed.cluster.PortRange;
import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * Loopback addresses from one {@link PortRange}, which stays reserved until the JVM exits. Neither
 * an outbound connection nor a concurrent test run takes a port while its process is stopped.
 */
public final class TestAddresses {
  /** An address is reused after this many, which is far more than one test needs. */
  private static final int ADDRESS_COUNT = 200;

  private static PortRange ports;
  private static int assignedCount;

  private TestAddresses() {}

  public static synchronized Address assignAddress() {
    if (ports == null) {
      try {
        ports = PortRange.reserve(ADDRESS_COUNT * Ports.PORTS_PER_PROCESS);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    int index = assignedCount++ % ADDRESS_COUNT;
    return new Address("127.0.0.1", ports.getBasePort() + index * Ports.PORTS_PER_PROCESS);
  }
}
