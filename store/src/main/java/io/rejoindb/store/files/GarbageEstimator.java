package io.rejoindb.store.files;

import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowRange;
import io.rejoindb.store.entry.ChangeReader;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.function.ToLongFunction;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Estimates the garbage that row counts do not show: obsolete values in blob files, and the rows of
 * deleted ranges. The apply thread calls {@link #recordRangeDeletions}, and one other thread the
 * rest.
 */
public final class GarbageEstimator {
  private static final int MAX_RANGE_COUNT = 1024;
  private static final long MIN_RANGE_BYTES = 256 << 10;
  private static final int FIRST_SAMPLE_COUNT = 16;
  private static final int FULL_SAMPLE_COUNT = 128;

  private record DeletedRange(RowRange range, long sizeBytes) {}

  private final RocksDB database;
  private final ToLongFunction<RowRange> rangeSizeEstimator;
  private final BlockingQueue<RowRange> newRanges = new ArrayBlockingQueue<>(MAX_RANGE_COUNT);
  private List<DeletedRange> largestRanges = List.of();
  private long sampledSequence = -1;
  private long sampledBlobBytes;
  private long sampledGarbageBytes;

  public GarbageEstimator(RocksDB database, ToLongFunction<RowRange> rangeSizeEstimator) {
    this.database = database;
    this.rangeSizeEstimator = rangeSizeEstimator;
  }

  /**
   * Ignores the deletion of a family, which the key count shows, and which new rows will refill.
   */
  public void recordRangeDeletions(ChangeReader changes) {
    while (changes.advance()) {
      if (changes.isRange() && !changes.getHeader().isFamilyDeletion()) {
        var _ =
            newRanges.offer(
                new RowRange(changes.getHeader().key(), new RowKey(changes.copyOperand())));
      }
    }
  }

  /** Returns the garbage in bytes, but may return less if that is below {@code thresholdBytes}. */
  public long estimateGarbageBytes(long thresholdBytes) throws RocksDBException {
    long rangeBytes = measureDeletedRanges();
    long blobBytes = database.getLongProperty("rocksdb.live-blob-file-size");
    long sequence = database.getLatestSequenceNumber();
    if (sequence != sampledSequence || blobBytes != sampledBlobBytes) {
      sampledSequence = sequence;
      sampledBlobBytes = blobBytes;
      sampledGarbageBytes = 0;
      if (blobBytes > 0 && rangeBytes + blobBytes >= thresholdBytes) {
        BlobSampler sampler = new BlobSampler(database);
        if (rangeBytes + 2 * sampler.estimateGarbageBytes(FIRST_SAMPLE_COUNT) >= thresholdBytes) {
          sampledGarbageBytes = sampler.estimateGarbageBytes(FULL_SAMPLE_COUNT);
        }
      }
    }
    return rangeBytes + Math.max(sampledGarbageBytes, getCountedGarbageBytes());
  }

  /** Returns the garbage in blob files that compactions have met. */
  public long getCountedGarbageBytes() throws RocksDBException {
    return database.getLongProperty("rocksdb.live-blob-file-garbage-size");
  }

  /** Follows a compaction of all rows, after which a range holds only new ones. */
  public void forgetMeasuredRanges() {
    largestRanges = List.of();
  }

  /** A range is forgotten once compactions have made it small. */
  private long measureDeletedRanges() {
    List<RowRange> ranges = new ArrayList<>();
    newRanges.drainTo(ranges);
    largestRanges.forEach(deleted -> ranges.add(deleted.range));
    largestRanges =
        ranges.stream()
            .map(range -> new DeletedRange(range, rangeSizeEstimator.applyAsLong(range)))
            .filter(deleted -> deleted.sizeBytes >= MIN_RANGE_BYTES)
            .sorted(Comparator.comparingLong(DeletedRange::sizeBytes).reversed())
            .limit(MAX_RANGE_COUNT)
            .toList();
    return largestRanges.stream().mapToLong(DeletedRange::sizeBytes).sum();
  }
}
