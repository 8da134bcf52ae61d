package io.rejoindb.frontend;

import io.rejoindb.platform.disk.DescriptorBudget;
import java.time.Duration;

/**
 * The limits of client connections.
 *
 * @param holdTimeout how long requests wait for a leader before they get {@code NOTAPPLIED}
 * @param authenticationTimeout how long a connection may stay open without authenticating
 * @param stallTimeout how long a connection may wait for memory, or keep it without progress while
 *     others lack it
 * @param memoryBudgetBytes what all connections together may buffer beyond their allowances
 * @param workerLoopCount the event loops over which connections spread under load; may be 0
 */
public record FrontendOptions(
    Duration holdTimeout,
    Duration authenticationTimeout,
    Duration stallTimeout,
    int maxConnectionCount,
    long memoryBudgetBytes,
    int workerLoopCount) {
  private static final int STALL_TIMEOUTS_PER_CLOSE_TIMEOUT = 6;

  /** Returns how long a close waits for the end of a pipeline, or for a client that has stalled. */
  Duration getCloseTimeout() {
    return stallTimeout.multipliedBy(STALL_TIMEOUTS_PER_CLOSE_TIMEOUT);
  }

  static FrontendOptions createDefault() {
    return createDefault(Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 8));
  }

  static FrontendOptions createDefault(int workerLoopCount) {
    Runtime runtime = Runtime.getRuntime();
    return new FrontendOptions(
        // Jedis sends a request again after 2 s, so a hold must end before that.
        Duration.ofMillis(1_500),
        Duration.ofSeconds(10),
        Duration.ofSeconds(10),
        Math.clamp(
            runtime.maxMemory() / 4 / ConnectionMemory.BASE_BYTES,
            1,
            DescriptorBudget.readCurrent().getClientConnectionCount()),
        Math.min(runtime.maxMemory() / 4, 512 << 20),
        workerLoopCount);
  }
}
