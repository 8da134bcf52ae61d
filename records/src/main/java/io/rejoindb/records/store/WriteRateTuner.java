package io.rejoindb.records.store;

import java.util.concurrent.TimeUnit;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.MutableDBOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Sizes the memtable to about a second of writes, so that the store is small while it is nearly
 * idle and flushes large files while it is hot. Confined to the apply thread.
 */
final class WriteRateTuner {
  private static final long MAX_MEMTABLE_BYTES = 64 << 20;
  private static final int MAX_BACKGROUND_JOB_COUNT = 4;
  private static final int DEFAULT_LEVEL0_FILE_COUNT = 4;

  /** Each compaction of level 0 rewrites the next level, so twice the files halve that work. */
  private static final int HOT_LEVEL0_FILE_COUNT = 8;

  private static final long SHRINK_WINDOW_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final RocksDB database;
  private final BackgroundIoPacer pacer;
  private final BlobCollectionTuner blobCollection;
  private long memtableBytes = RocksOptions.MIN_MEMTABLE_BYTES;
  private long windowStartNanos = System.nanoTime();
  private long windowBytes;

  WriteRateTuner(RocksDB database, BackgroundIoPacer pacer) {
    this.pacer = pacer;
    this.database = database;
    blobCollection = new BlobCollectionTuner(database);
  }

  void recordWrite(long length) {
    windowBytes += length;
    long nowNanos = System.nanoTime();
    long elapsedNanos = Math.max(1, nowNanos - windowStartNanos);
    if (windowBytes < memtableBytes && elapsedNanos < SHRINK_WINDOW_NANOS) {
      return;
    }
    long bytesPerSecond = (long) (windowBytes * 1e9 / elapsedNanos);
    long targetBytes =
        Math.clamp(
            Long.highestOneBit(bytesPerSecond),
            RocksOptions.MIN_MEMTABLE_BYTES,
            Math.min(MAX_MEMTABLE_BYTES, 4 * memtableBytes));
    if (targetBytes > memtableBytes
        || (targetBytes < memtableBytes && elapsedNanos >= SHRINK_WINDOW_NANOS)) {
      resizeMemtable(targetBytes);
    }
    pacer.setWriteRate(bytesPerSecond);
    blobCollection.updateAgeCutoff();
    windowStartNanos = nowNanos;
    windowBytes = 0;
  }

  private void resizeMemtable(long targetBytes) {
    boolean isHot = targetBytes == MAX_MEMTABLE_BYTES;
    int jobCount = isHot ? MAX_BACKGROUND_JOB_COUNT : RocksOptions.MIN_BACKGROUND_JOB_COUNT;
    try {
      database.setOptions(
          MutableColumnFamilyOptions.builder()
              .setWriteBufferSize(RocksOptions.drawMemtableBytes(targetBytes))
              .setLevel0FileNumCompactionTrigger(
                  isHot ? HOT_LEVEL0_FILE_COUNT : DEFAULT_LEVEL0_FILE_COUNT)
              .build());
      database.setDBOptions(MutableDBOptions.builder().setMaxBackgroundJobs(jobCount).build());
      memtableBytes = targetBytes;
    } catch (RocksDBException _) {
      // Only saving the options file can fail. The next write reports a disk that is full or bad.
    }
  }
}
