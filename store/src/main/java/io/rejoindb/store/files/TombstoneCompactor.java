package io.rejoindb.store.files;

import java.util.Comparator;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.rocksdb.CompactionOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.FlushOptions;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Compacts files with many tombstones down to the last level, where they vanish and scans stop
 * paying for them. A token bucket bounds the rewriting, because a busy queue fills every new file
 * with tombstones. journal/range-tombstones.md has the measurements.
 */
public final class TombstoneCompactor {
  /** A scan passes this many tombstones in about 4 ms. */
  public static final int MIN_TOMBSTONE_COUNT = 16_384;

  public static final long MAX_BUDGET_BYTES = 256 << 20;

  private static final double BUDGET_BYTES_PER_NANO = (1 << 20) / 1e9;
  private static final int MAX_ROWS_PER_TOMBSTONE = 4;
  private static final long OUTPUT_FILE_BYTES = 64 << 20;

  private final RocksDB database;
  private final long maxBudgetBytes;
  private final LongSupplier nanoClock;
  private double budgetBytes;
  private long lastRefillNanos;

  public TombstoneCompactor(RocksDB database, long maxBudgetBytes, LongSupplier nanoClock) {
    this.database = database;
    this.maxBudgetBytes = maxBudgetBytes;
    this.nanoClock = nanoClock;
    budgetBytes = (double) maxBudgetBytes;
    lastRefillNanos = nanoClock.getAsLong();
  }

  /** Compacts until no such file or no budget is left. It starts with the memtable. */
  public void compactFiles() throws RocksDBException {
    long elapsedNanos = nanoClock.getAsLong() - lastRefillNanos;
    lastRefillNanos += elapsedNanos;
    budgetBytes =
        Math.min((double) maxBudgetBytes, budgetBytes + elapsedNanos * BUDGET_BYTES_PER_NANO);
    if (budgetBytes > 0
        && hasManyTombstones(
            database.getLongProperty("rocksdb.num-deletes-active-mem-table"),
            database.getLongProperty("rocksdb.num-entries-active-mem-table"))) {
      try (FlushOptions options = new FlushOptions().setWaitForFlush(true)) {
        database.flush(options);
      }
    }
    for (LiveFileMetaData file;
        budgetBytes > 0
            && (file = findFile()) != null
            && !hasSnapshotBefore(file.largestSeqno()); ) {
      long nextLevel = Math.max(file.level() + 1L, database.getLongProperty("rocksdb.base-level"));
      budgetBytes -=
          (double) compactFile(file, Math.clamp(nextLevel, 0, database.numberLevels() - 1));
    }
  }

  /** Such a snapshot would keep the deleted rows through a compaction. */
  public boolean hasSnapshotBefore(long sequence) throws RocksDBException {
    long oldestSequence = database.getLongProperty("rocksdb.oldest-snapshot-sequence");
    return oldestSequence != 0 && oldestSequence < sequence;
  }

  private @Nullable LiveFileMetaData findFile() {
    return database.getLiveFilesMetaData().stream()
        .filter(file ->
            !file.beingCompacted() && hasManyTombstones(file.numDeletions(), file.numEntries()))
        .min(Comparator.comparingInt(LiveFileMetaData::level))
        .orElse(null);
  }

  /** Merges {@code file} into {@code outputLevel}, and returns the number of bytes written. */
  public long compactFile(LiveFileMetaData file, int outputLevel) throws RocksDBException {
    try (CompactionOptions options =
        new CompactionOptions()
            .setCompression(CompressionType.DISABLE_COMPRESSION_OPTION) // That of the level.
            .setOutputFileSizeLimit(OUTPUT_FILE_BYTES)) {
      List<String> outputPaths =
          database.compactFiles(options, List.of(file.fileName()), outputLevel, 0, null);
      return database.getLiveFilesMetaData().stream()
          .filter(output -> outputPaths.contains(output.path() + output.fileName()))
          .mapToLong(LiveFileMetaData::size)
          .sum();
    }
  }

  private static boolean hasManyTombstones(long tombstoneCount, long rowCount) {
    return tombstoneCount >= Math.max(MIN_TOMBSTONE_COUNT, rowCount / MAX_ROWS_PER_TOMBSTONE);
  }
}
