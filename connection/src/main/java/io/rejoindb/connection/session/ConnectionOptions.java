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
  private static final int STALL_TIMEOUTS_PER_CLOSE_TIMEOUT = 6;

  /** Derives the limits from the heap and the file descriptors of this process. */
  public static ConnectionOptions createDefault() {
    long heapBytes = Runtime.getRuntime().maxMemory();
    return new ConnectionOptions(
        Duration.ofSeconds(10),
        Duration.ofSeconds(10),
        Math.clamp(
            heapBytes / 4 / ConnectionMemory.BASE_BYTES,
            1,
            DescriptorBudget.readCurrent().getClientConnectionCount()),
        Math.min(heapBytes / 4, 512 << 20));
  }

  /** Returns how long a pipeline, a stalled client or a silent host may delay a close. */
  public Duration getCloseTimeout() {
    return stallTimeout.multipliedBy(STALL_TIMEOUTS_PER_CLOSE_TIMEOUT);
  }
}
