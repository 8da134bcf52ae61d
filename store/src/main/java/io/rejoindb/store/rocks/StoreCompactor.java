package io.rejoindb.store.rocks;

import io.rejoindb.platform.concurrent.PooledExecutor;
import io.rejoindb.store.MetadataRow;
import io.rejoindb.store.StoreException;
import io.rejoindb.store.StoreLease;
import io.rejoindb.store.entry.ChangeReader;
import io.rejoindb.store.files.BlobCollectionTuner;
import io.rejoindb.store.files.GarbageEstimator;
import io.rejoindb.store.files.TombstoneCompactor;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompactRangeOptions.BottommostLevelCompaction;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/**
 * Compacts the whole store in three cases that RocksDB leaves alone: most keys have been deleted
 * and few writes follow, much of its size is garbage, or flushes have left many small blob files.
 * Otherwise it runs the {@link TombstoneCompactor}.
 */
final class StoreCompactor {
  static final Duration POLL_INTERVAL = Duration.ofSeconds(2);
  private static final long MIN_RECLAIMED_BYTES = 1 << 20;
  private static final long UNKNOWN = -1;
  private static final int KEY_COUNT_DROP_FACTOR = 4;
  private static final int MAX_GARBAGE_PERCENT = 40;
  private static final int TOLERATED_BLOB_FILE_COUNT = 32;

  /** A store tolerates a further blob file for this size, which bounds the rewriting per flush. */
  private static final long STORE_BYTES_PER_BLOB_FILE = 2 << 20;

  /** The pause after a compaction, as a multiple of its duration. */
  private static final int PAUSE_FACTOR = 4;

  private final RocksDB database;
  private final RocksStateStore store;
  private final TombstoneCompactor tombstones;
  private final BlobCollectionTuner blobCollection;
  private final GarbageEstimator garbage;
  private final Executor executor = new PooledExecutor("store-compactor", 1);
  private final DigestRegistry digests;
  private final StoreListener listener;
  private final CompactRangeOptions options =
      new CompactRangeOptions()
          .setExclusiveManualCompaction(false)
          .setBottommostLevelCompaction(BottommostLevelCompaction.kForceOptimized);

  /** The highest key count since the last compaction. */
  private final AtomicLong peakKeyCount = new AtomicLong();

  /** Confined to the apply thread. */
  private long bytesSinceSample;

  /**
   * The store at the first poll or after the last compaction. That size counts as live until those
   * keys are gone, since a few large hashes, or tokens, can outweigh any number of transient keys.
   */
  private long baselineSizeBytes;

  private long baselineKeyCount = UNKNOWN;

  /** The sequence number at which the present deletions or garbage were first seen, or 0. */
  private long deletionSequence;

  StoreCompactor(
      RocksDB database,
      RocksStateStore store,
      BlobCollectionTuner blobCollection,
      DigestRegistry digests,
      StoreListener listener) {
    this.database = database;
    this.store = store;
    tombstones =
        new TombstoneCompactor(database, TombstoneCompactor.MAX_BUDGET_BYTES, System::nanoTime);
    this.blobCollection = blobCollection;
    garbage = new GarbageEstimator(database, store::estimateRangeBytes);
    this.digests = digests;
    this.listener = listener;
  }

  /** Precedes the first write, which may be the start of a mass deletion. */
  void start() throws RocksDBException {
    peakKeyCount.accumulateAndGet(estimateKeyCountBeforeDeletions(), Math::max);
    schedulePoll(0);
  }

  /** Scales the key count by the share of rows that the tombstones in the files have deleted. */
  private long estimateKeyCountBeforeDeletions() throws RocksDBException {
    long rowCount = 0;
    long tombstoneCount = 0;
    for (LiveFileMetaData file : database.getLiveFilesMetaData()) {
      rowCount += file.numEntries() - file.numDeletions();
      tombstoneCount += file.numDeletions();
    }
    long liveRowCount = Math.max(1, rowCount - tombstoneCount);
    return (long) (readKeyCount() * Math.max(1, (double) rowCount / liveRowCount));
  }

  /** Samples the key count, whose peak may be between two polls. */
  void recordWrite(int byteCount) throws RocksDBException {
    bytesSinceSample += byteCount;
    if (bytesSinceSample > MIN_RECLAIMED_BYTES) {
      bytesSinceSample = 0;
      peakKeyCount.accumulateAndGet(readKeyCount(), Math::max);
    }
  }

  void recordRangeDeletions(ChangeReader changes) {
    garbage.recordRangeDeletions(changes);
  }

  /** Makes a running poll release its lease soon. The store is closing. */
  void cancel() {
    options.setCanceled(true);
  }

  /** Frees native memory. The store has no lease any more. */
  void close() {
    options.close();
  }

  private void schedulePoll(long pauseNanos) {
    CompletableFuture.delayedExecutor(
            POLL_INTERVAL.toNanos() + pauseNanos, TimeUnit.NANOSECONDS, executor)
        .execute(this::runPoll);
  }

  private void runPoll() {
    try (StoreLease lease = store.tryLease()) {
      if (lease != null) {
        long startNanos = System.nanoTime();
        // A snapshot keeps deleted rows, and an idle store would never release it.
        digests.releaseUnusedSnapshots(false);
        compactIfDue();
        schedulePoll(PAUSE_FACTOR * (System.nanoTime() - startNanos));
      }
    }
  }

  void compactIfDue() {
    try {
      store.resumeDeletions();
      long sizeBytes = store.getSizeBytes();
      long keyCount = readKeyCount();
      long peakCount = peakKeyCount.accumulateAndGet(keyCount, Math::max);
      if (baselineKeyCount == UNKNOWN) {
        baselineKeyCount = peakCount;
        baselineSizeBytes = keyCount == 0 ? 0 : sizeBytes;
      }
      baselineSizeBytes =
          keyCount * KEY_COUNT_DROP_FACTOR < baselineKeyCount
              ? 0
              : Math.min(baselineSizeBytes, sizeBytes);
      boolean isMostlyDeleted =
          sizeBytes > Math.max(MIN_RECLAIMED_BYTES, 2 * baselineSizeBytes)
              && (keyCount * KEY_COUNT_DROP_FACTOR < peakCount || keyCount == 0);
      boolean isFragmented =
          database.getLongProperty("rocksdb.num-blob-files")
              > TOLERATED_BLOB_FILE_COUNT + sizeBytes / STORE_BYTES_PER_BLOB_FILE;
      long maxGarbageBytes = Math.max(MIN_RECLAIMED_BYTES, sizeBytes * MAX_GARBAGE_PERCENT / 100);
      long garbageBytes = garbage.estimateGarbageBytes(maxGarbageBytes);
      boolean hasGarbage = garbageBytes >= maxGarbageBytes;
      long liveBytes =
          isMostlyDeleted
              ? Math.max(baselineSizeBytes, sizeBytes / (peakCount + 1) * keyCount)
              : sizeBytes - garbageBytes;
      if (!isMostlyDeleted && !hasGarbage) {
        deletionSequence = 0;
      } else if (deletionSequence == 0) {
        deletionSequence = database.getLatestSequenceNumber();
      }
      boolean canCompact = !tombstones.hasSnapshotBefore(deletionSequence);
      if ((isMostlyDeleted || isFragmented || hasGarbage)
          && canCompact
          && 2 * liveBytes < getAvailableBytes()) {
        // Key counts say nothing about the live blobs. The next poll has their counted garbage.
        compactAllRows(isFragmented || hasGarbage);
        peakKeyCount.compareAndSet(peakCount, keyCount);
        baselineSizeBytes = store.getSizeBytes();
        baselineKeyCount = Math.max(peakKeyCount.get(), readKeyCount());
      } else if (hasGarbage
          && canCompact
          && garbageBytes - garbage.getCountedGarbageBytes() > maxGarbageBytes / 2
          && 2 * database.getLongProperty("rocksdb.live-sst-files-size") < getAvailableBytes()) {
        // The live values do not fit twice. This frees the blob files that have none, and lets
        // RocksDB collect the others a few at a time.
        compactAllRows(false);
      } else {
        tombstones.compactFiles();
      }
    } catch (RocksDBException failure) {
      // A cancellation or a full disk leaves the store intact. The next write reports a bad disk.
      if (RocksFailures.hasCode(failure, Status.Code.Corruption)) {
        listener.onFailure(RocksFailures.translateUnchecked(failure));
      }
    } catch (IOException failure) {
      listener.onFailure(new StoreException(failure));
    }
  }

  private void compactAllRows(boolean rewritesBlobs) throws RocksDBException {
    blobCollection.setCollectingAll(rewritesBlobs);
    try {
      database.compactRange(database.getDefaultColumnFamily(), null, null, options);
      deletionSequence = 0;
      garbage.forgetMeasuredRanges();
    } catch (RocksDBException failure) {
      if (RocksFailures.isCompactionRefused(failure)) {
        rewriteSmallestFile();
      }
      throw failure;
    } finally {
      blobCollection.setCollectingAll(false);
    }
  }

  /**
   * After a compaction has found the disk full, RocksDB refuses each one whose input does not fit
   * twice, however small its output. It lifts that within 5 s once the input of the last admitted
   * compaction fits, so this has it admit a small one.
   */
  private void rewriteSmallestFile() throws RocksDBException {
    Optional<LiveFileMetaData> smallest =
        database.getLiveFilesMetaData().stream()
            .min(Comparator.comparingLong(LiveFileMetaData::size));
    if (smallest.isPresent()) {
      var _ = tombstones.compactFile(smallest.get(), smallest.get().level());
    }
  }

  /** The key count is the first field of the metadata row. */
  private long readKeyCount() throws RocksDBException {
    byte[] row = database.get(MetadataRow.KEYSPACE.createKey().bytes());
    return row == null ? 0 : ByteBuffer.wrap(row).getLong();
  }

  private long getAvailableBytes() {
    return Path.of(database.getName()).toFile().getUsableSpace();
  }
}
