package io.rejoindb.records.store;

import java.util.concurrent.TimeUnit;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.MutableDBOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Sizes the memtable to about a second of writes, and more in a hot store, so that the store is
 * small while it is nearly idle and flushes large files while it is hot. Confined to the apply
 * thread.
 */
final class WriteRateTuner {
  private static final long HOT_BYTES_PER_SECOND = 64 << 20;

  /** The larger it is, the more updates of a key share a flush, and the more a crash replays. */
  private static final long HOT_MEMTABLE_BYTES = 256 << 20;

  private static final int MAX_BACKGROUND_JOB_COUNT = 4;
  private static final long MIN_BASE_LEVEL_BYTES = 256 << 20;

  /** RocksDB's default for the number of files at which level 0 is compacted. */
  private static final int LEVEL0_FILE_COUNT = 4;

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

  BlobCollectionTuner getBlobCollection() {
    return blobCollection;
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
            bytesPerSecond < HOT_BYTES_PER_SECOND
                ? Long.highestOneBit(bytesPerSecond)
                : HOT_MEMTABLE_BYTES,
            RocksOptions.MIN_MEMTABLE_BYTES,
            4 * memtableBytes);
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
    boolean isHot = targetBytes >= HOT_BYTES_PER_SECOND;
    int jobCount = isHot ? MAX_BACKGROUND_JOB_COUNT : RocksOptions.MIN_BACKGROUND_JOB_COUNT;
    try {
      database.setOptions(
          MutableColumnFamilyOptions.builder()
              .setWriteBufferSize(RocksOptions.drawMemtableBytes(targetBytes))
              .setMaxBytesForLevelBase(
                  Math.max(MIN_BASE_LEVEL_BYTES, LEVEL0_FILE_COUNT * targetBytes))
              .build());
      database.setDBOptions(MutableDBOptions.builder().setMaxBackgroundJobs(jobCount).build());
      memtableBytes = targetBytes;
    } catch (RocksDBException _) {
      // Only saving the options file can fail. The next write reports a disk that is full or bad.
    }
  }
}
