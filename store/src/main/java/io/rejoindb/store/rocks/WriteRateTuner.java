package io.rejoindb.store.rocks;

import io.rejoindb.store.files.BackgroundIoPacer;
import io.rejoindb.store.files.BlobCollectionTuner;
import io.rejoindb.store.files.OptionsUpdater;
import java.util.concurrent.TimeUnit;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.MutableDBOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Sizes the memtable to a few seconds of writes, so that the store is small while it is nearly idle
 * and flushes large files while it is hot. It also lifts the limits on background work while level
 * 0 has a backlog. Confined to the apply thread.
 */
final class WriteRateTuner {
  private static final int MEMTABLE_SECONDS = 8;

  /** One takes writes, one is being flushed, and one absorbs a slow flush. */
  private static final int MIN_MEMTABLE_COUNT = 3;

  /**
   * The larger a memtable, the more updates of a key share a flush, and the more a crash replays.
   */
  static final long MAX_TOTAL_MEMTABLE_BYTES = MIN_MEMTABLE_COUNT * (256L << 20);

  /** From this memtable size on, one compaction at a time does not keep up in a large store. */
  private static final long HOT_MEMTABLE_BYTES = 64 << 20;

  private static final long MAX_SMALL_MEMTABLE_BYTES = 16 << 20;
  private static final int MAX_BACKGROUND_JOB_COUNT = 4;

  /**
   * A larger base level saves a level in which scans seek, but each merge of level 0 rewrites it.
   */
  static final int MEMTABLES_PER_BASE_LEVEL = 16;

  private static final long SHRINK_WINDOW_NANOS = TimeUnit.SECONDS.toNanos(30);

  /**
   * Range deletions cause many flushes for few bytes, and a compaction of the whole store can
   * occupy the only thread. RocksDB slows writes at 40 files, and stops them at 60.
   */
  private static final int BACKLOG_LEVEL0_FILE_COUNT = 10;

  private static final long BACKLOG_CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final RocksDB database;
  private final OptionsUpdater optionsUpdater;
  private final BackgroundIoPacer pacer;
  private final BlobCollectionTuner blobCollection;
  private final long totalMemtableBytes;
  private long memtableBytes = RocksOptions.MIN_MEMTABLE_BYTES;
  private long windowStartNanos = System.nanoTime();
  private long windowBytes;
  private long bytesPerSecond;
  private long lastBacklogCheckNanos = windowStartNanos;
  private boolean hasBacklog;
  private int backgroundJobCount = RocksOptions.MIN_BACKGROUND_JOB_COUNT;

  WriteRateTuner(
      RocksDB database, BackgroundIoPacer pacer, OptionsUpdater optionsUpdater, MemoryPlan memory) {
    this.optionsUpdater = optionsUpdater;
    totalMemtableBytes = memory.memtableBytes();
    this.pacer = pacer;
    this.database = database;
    blobCollection = new BlobCollectionTuner(database, optionsUpdater);
  }

  BlobCollectionTuner getBlobCollection() {
    return blobCollection;
  }

  void recordWrite(long length) throws RocksDBException {
    windowBytes += length;
    long nowNanos = System.nanoTime();
    if (nowNanos - lastBacklogCheckNanos >= BACKLOG_CHECK_INTERVAL_NANOS) {
      lastBacklogCheckNanos = nowNanos;
      checkBacklog();
    }
    long elapsedNanos = Math.max(1, nowNanos - windowStartNanos);
    if (windowBytes < memtableBytes && elapsedNanos < SHRINK_WINDOW_NANOS) {
      return;
    }
    bytesPerSecond = (long) (windowBytes * 1e9 / elapsedNanos);
    long targetBytes =
        Math.clamp(
            Long.highestOneBit(MEMTABLE_SECONDS * bytesPerSecond),
            RocksOptions.MIN_MEMTABLE_BYTES,
            Math.min(4 * memtableBytes, totalMemtableBytes / MIN_MEMTABLE_COUNT));
    if (targetBytes > memtableBytes
        || (targetBytes < memtableBytes && elapsedNanos >= SHRINK_WINDOW_NANOS)) {
      resizeMemtable(targetBytes);
    }
    updateBackgroundLimits();
    blobCollection.updateAgeCutoff();
    windowStartNanos = nowNanos;
    windowBytes = 0;
  }

  private void checkBacklog() throws RocksDBException {
    int fileCount = Integer.parseInt(database.getProperty("rocksdb.num-files-at-level0"));
    int minFileCount =
        hasBacklog ? RocksOptions.SMALL_LEVEL0_FILE_COUNT : BACKLOG_LEVEL0_FILE_COUNT;
    if (hasBacklog != (fileCount >= minFileCount)) {
      hasBacklog = !hasBacklog;
      updateBackgroundLimits();
    }
  }

  private void updateBackgroundLimits() {
    if (hasBacklog) {
      pacer.suspendPacing();
    } else {
      pacer.setWriteRate(bytesPerSecond);
    }
    int jobCount =
        hasBacklog || memtableBytes >= HOT_MEMTABLE_BYTES
            ? MAX_BACKGROUND_JOB_COUNT
            : RocksOptions.MIN_BACKGROUND_JOB_COUNT;
    if (jobCount != backgroundJobCount
        && optionsUpdater.tryUpdate(() ->
            database.setDBOptions(
                MutableDBOptions.builder().setMaxBackgroundJobs(jobCount).build()))) {
      backgroundJobCount = jobCount;
    }
  }

  private void resizeMemtable(long targetBytes) {
    // Once the memtable cannot grow, more files in level 0 keep the compactions few.
    boolean isLargest = targetBytes == totalMemtableBytes / MIN_MEMTABLE_COUNT;
    int level0FileCount =
        targetBytes <= MAX_SMALL_MEMTABLE_BYTES
            ? RocksOptions.SMALL_LEVEL0_FILE_COUNT
            : (isLargest ? 2 : 1) * RocksOptions.LEVEL0_FILE_COUNT;
    MutableColumnFamilyOptions options =
        MutableColumnFamilyOptions.builder()
            .setWriteBufferSize(RocksOptions.drawMemtableBytes(targetBytes))
            .setArenaBlockSize(targetBytes / 8)
            .setMaxWriteBufferNumber(
                (int) Math.min(totalMemtableBytes / targetBytes, RocksOptions.MAX_MEMTABLE_COUNT))
            .setMaxBytesForLevelBase(MEMTABLES_PER_BASE_LEVEL * targetBytes)
            .setLevel0FileNumCompactionTrigger(level0FileCount)
            .build();
    if (optionsUpdater.tryUpdate(() -> database.setOptions(options))) {
      memtableBytes = targetBytes;
    }
  }
}
