package io.rejoindb.connection.session;

import io.rejoindb.platform.disk.DescriptorBudget;
import java.time.Duration;

/**
 * The limits of client connections.
 *
 * @param authenticationTimeout how long a connection may stay open without authenticating
 * @param stallTimeout how long a connection may wait for memory, or keep it without progress while
 *     others lack it
 * @param memoryBudgetBytes what all connections together may buffer beyond their allowances
 */
public record ConnectionOptions(
    Duration authenticationTimeout,
    Duration stallTimeout,
    int maxConnectionCount,
    long memoryBudgetBytes) {
  /**
   * How long a client's host may answer no packet. Probes start after half of it, which also keeps
   * NAT gateways from dropping the connections to a standby, which idle for days.
   */
  public static final Duration DEAD_HOST_TIMEOUT = Duration.ofSeconds(60);

  private static final int STALL_TIMEOUTS_PER_CLOSE_TIMEOUT = 6;

  /** Derives the limits from the heap and the file descriptors of this process. */
  public static ConnectionOptions createDefault() {
    return createDefault(DescriptorBudget.readCurrent().getClientConnectionCount());
  }

  /** Like {@link #createDefault()}, with {@code descriptorCount} for client connections. */
  public static ConnectionOptions createDefault(int descriptorCount) {
    long heapBytes = Runtime.getRuntime().maxMemory();
    return new ConnectionOptions(
        Duration.ofSeconds(10),
        Duration.ofSeconds(10),
        Math.clamp(heapBytes / 4 / ConnectionMemory.BASE_BYTES, 1, descriptorCount),
        Math.min(heapBytes / 4, 512 << 20));
  }

  /** Returns how long a close waits for the end of a pipeline, or for a client that has stalled. */
  public Duration getCloseTimeout() {
    return stallTimeout.multipliedBy(STALL_TIMEOUTS_PER_CLOSE_TIMEOUT);
  }
}
