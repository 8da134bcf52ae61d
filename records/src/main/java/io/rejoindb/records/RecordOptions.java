package io.rejoindb.records;

import io.rejoindb.consensus.clock.AgreedClock;
import io.rejoindb.consensus.clock.AgreedTime;
import io.rejoindb.records.keyspace.TokenPolicy;
import io.rejoindb.records.serving.ServingOptions;
import java.time.Duration;

/**
 * The settings of a {@link RecordService}.
 *
 * @param blockCacheBytes the size of RocksDB's block cache, outside the heap
 * @param maxRowCacheBytes the size to which the cache of hot records may grow, in direct buffers
 * @param maxQueueDelay how long a write request may wait to be executed before it is refused
 * @param clock the clock by which keys expire
 */
public record RecordOptions(
    long blockCacheBytes,
    long maxRowCacheBytes,
    Duration maxQueueDelay,
    TokenPolicy tokenPolicy,
    AgreedClock clock) {
  /** Returns the given settings, and for the others defaults that suit the maximum heap size. */
  public static RecordOptions createDefault(
      long blockCacheBytes, TokenPolicy tokenPolicy, AgreedClock clock) {
    long heapBytes = Runtime.getRuntime().maxMemory();
    return new RecordOptions(
        blockCacheBytes,
        Math.min(heapBytes / 4, 256 << 20),
        Duration.ofSeconds(1),
        tokenPolicy,
        clock);
  }

  ServingOptions toServingOptions(AgreedClock sessionClock) {
    return new ServingOptions(
        maxQueueDelay, ServingOptions.DEFAULT_MAX_LOOP_WORK_BYTES, tokenPolicy, sessionClock);
  }

  /** Returns the defaults for a service whose only clock is that of this process. */
  public static RecordOptions createDefault() {
    return createDefault(
        32 << 20, TokenPolicy.DEFAULT, () -> AgreedTime.ofMillis(System.currentTimeMillis()));
  }
}
