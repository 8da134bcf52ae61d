package io.rejoindb.store.files;

import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Scales blob garbage collection to the amount of garbage. Each compaction rewrites its live values
 * in the oldest blob files, whether these hold garbage or not; with RocksDB's fixed age cutoff that
 * is a quarter of the store. Thread-safe.
 */
public final class BlobCollectionTuner {
  private static final int TOLERATED_GARBAGE_PERCENT = 20;
  private static final int MAX_CUTOFF_PERCENT = 25;

  private final RocksDB database;
  private final OptionsUpdater optionsUpdater;
  private int cutoffPercent;
  private boolean isCollectingAll;

  public BlobCollectionTuner(RocksDB database, OptionsUpdater optionsUpdater) {
    this.optionsUpdater = optionsUpdater;
    this.database = database;
  }

  /** While set, a compaction moves every value that it reads to a new blob file. */
  public synchronized void setCollectingAll(boolean isCollectingAll) {
    this.isCollectingAll = isCollectingAll;
    updateAgeCutoff();
  }

  /** Collects one percent of the blob files for each percent of garbage beyond the tolerated. */
  public synchronized void updateAgeCutoff() {
    try {
      long totalBytes = database.getLongProperty("rocksdb.live-blob-file-size");
      long garbageBytes = database.getLongProperty("rocksdb.live-blob-file-garbage-size");
      long garbagePercent = 100 * garbageBytes / Math.max(1, totalBytes);
      int targetPercent =
          isCollectingAll
              ? 100
              : Math.clamp(garbagePercent - TOLERATED_GARBAGE_PERCENT, 0, MAX_CUTOFF_PERCENT);
      if (targetPercent != cutoffPercent
          && optionsUpdater.tryUpdate(() ->
              database.setOptions(
                  MutableColumnFamilyOptions.builder()
                      .setBlobGarbageCollectionAgeCutoff(targetPercent / 100.0)
                      .build()))) {
        cutoffPercent = targetPercent;
      }
    } catch (RocksDBException _) {
      // These properties always exist.
    }
  }
}
