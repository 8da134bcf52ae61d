package io.rejoindb.records;

import io.rejoindb.records.keyspace.TokenPolicy;
import java.time.Duration;
import java.time.InstantSource;

/**
 * The settings of a {@link RecordService}.
 *
 * @param blockCacheBytes the size of RocksDB's block cache, outside the heap
 * @param maxRowCacheBytes the size to which the cache of hot records may grow, in direct buffers
 * @param maxQueuedBytes the size of the waiting write requests from which further ones are refused
 * @param maxQueueDelay how long a write request may wait to be executed before it is refused
 * @param clock the wall clock, by which keys expire
 */
public record RecordOptions(
    long blockCacheBytes,
    long maxRowCacheBytes,
    long maxQueuedBytes,
    Duration maxQueueDelay,
    TokenPolicy tokenPolicy,
    InstantSource clock) {
  /** Returns the given settings, and for the others defaults that suit the maximum heap size. */
  public static RecordOptions createDefault(long blockCacheBytes, TokenPolicy tokenPolicy) {
    long heapBytes = Runtime.getRuntime().maxMemory();
    return new RecordOptions(
        blockCacheBytes,
        Math.min(heapBytes / 4, 256 << 20),
        Math.min(heapBytes / 8, 128 << 20),
        Duration.ofSeconds(1),
        tokenPolicy,
        InstantSource.system());
  }

  public static RecordOptions createDefault() {
    return createDefault(32 << 20, TokenPolicy.DEFAULT);
  }
}
