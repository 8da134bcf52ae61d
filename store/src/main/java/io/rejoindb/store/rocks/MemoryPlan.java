package io.rejoindb.store.rocks;

import io.rejoindb.store.cache.RowCache;

/**
 * The most memory that each part of a store takes. All are outside the heap, and grow on demand.
 *
 * @param memtableBytes for all memtables together
 * @param blockCacheBytes for the indexes, filters and recent blocks of RocksDB's files
 * @param rowCacheBytes for the cache of hot rows
 */
public record MemoryPlan(long memtableBytes, long blockCacheBytes, long rowCacheBytes) {
  /** For tools that open a store but serve no clients from it. */
  public static final MemoryPlan OFFLINE = new MemoryPlan(64 << 20, 4 << 20, 0);

  /** Code, classes, stacks, the collector's tables and the buffers of compactions. */
  private static final long RUNTIME_BYTES = 96 << 20;

  /** Returns the memory setting of this process, which the launcher passes on. */
  public static long getProcessBytes() {
    return Long.getLong("rejoindb.memoryMib", 1024) << 20;
  }

  /** Divides the memory of this process. An explicit {@code -Xmx} changes only the heap. */
  public static MemoryPlan createForProcess() {
    return divideMemory(getProcessBytes(), Long.getLong("rejoindb.heapMib", 256) << 20);
  }

  /** Leaves a sixth of the store's share for the page cache and for malloc's fragmentation. */
  static MemoryPlan divideMemory(long processBytes, long heapBytes) {
    long networkBufferBytes = heapBytes / 4;
    long storeBytes = processBytes - heapBytes - networkBufferBytes - RUNTIME_BYTES;
    long memtableBytes = Math.min(storeBytes / 4, WriteRateTuner.MAX_TOTAL_MEMTABLE_BYTES);
    return new MemoryPlan(
        memtableBytes, storeBytes / 12, Math.min(storeBytes / 2, RowCache.MAX_CAPACITY_BYTES));
  }
}
