package io.rejoindb.records.keyspace;

import static java.util.Objects.requireNonNull;

import io.rejoindb.config.SlotRange;
import io.rejoindb.config.SlotSet;
import io.rejoindb.records.row.ChunkedValue;
import io.rejoindb.records.row.CollectionHeader;
import io.rejoindb.records.row.ElementKeys;
import io.rejoindb.records.row.RowKeys;
import io.rejoindb.records.row.StoredRecord;
import io.rejoindb.resp.HashSlots;
import io.rejoindb.store.RowCursor;
import io.rejoindb.store.RowFamily;
import io.rejoindb.store.RowRange;
import io.rejoindb.store.RowReader;
import io.rejoindb.store.ScanOrder;
import io.rejoindb.store.rocks.RocksStateStore;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The key count and uncompressed size of each slot. Both are exact for a slot with few keys. The
 * others share the remaining keys by their size on disk, and the later part of a sample of their
 * first keys gives the mean size. That size on disk omits blob files, so what they hold beyond the
 * result is added afterwards. A slot that appears large gets a larger sample, since its first
 * records may be outliers.
 */
public final class SlotSizes {
  public static final SlotSizes EMPTY = new SlotSizes(0);

  public static final int SAMPLE_BYTES = 32 << 20;

  /** A round may correct one slot, and so leave a larger share of the next to the others. */
  private static final int MAX_REFINEMENT_ROUND_COUNT = 4;

  /** About the size in a table of a row whose value is in a blob file, without its key. */
  private static final int BLOB_REFERENCE_BYTES = 20;

  /** A smaller difference is within the error of the estimate of the blob files. */
  private static final double MIN_MISSING_BLOB_SHARE = 0.1;

  /** The sums over {@code keyCount} records of a {@link Sample}. */
  private record Sums(long keyCount, long sizeBytes, long blobBytes) {
    static final Sums ZERO = new Sums(0, 0, 0);

    Sums subtract(Sums part) {
      return new Sums(
          keyCount - part.keyCount, sizeBytes - part.sizeBytes, blobBytes - part.blobBytes);
    }
  }

  /**
   * One record. If it is a collection, {@code elementBytes} are those of its rows without chunks.
   */
  private record Outlier(Sums sums, @Nullable ElementKeys keys, long elementBytes) {
    static final Outlier NONE = new Outlier(Sums.ZERO, null, 0);

    Outlier selectLarger(Outlier other) {
      return other.sums.blobBytes() > sums.blobBytes() ? other : this;
    }
  }

  /** A slot's first records. */
  private static final class Sample {
    final int slot;
    long keyCount;
    long sizeBytes;

    /** The size of the rows that were read, without chunks and fields. */
    long readBytes;

    long tableBytes;
    long blobBytes;

    /** Null once the whole slot is read. */
    @Nullable RowRange unreadRange;

    long unreadDiskBytes;

    /** Up to half of the records. They are counted, but not extrapolated. */
    Sums skippedPrefix = Sums.ZERO;

    Sums nextSkippedPrefix = skippedPrefix;

    /** The record after {@link #skippedPrefix} that has the most bytes outside the table's row. */
    Outlier largestRecord = Outlier.NONE;

    Outlier nextLargestRecord = Outlier.NONE;

    Sample(int slot) {
      this.slot = slot;
      unreadRange =
          new RowRange(
              RowKeys.forRecord(slot, new byte[0]), RowKeys.forRecord(slot + 1, new byte[0]));
    }

    /** Continues until {@link #readBytes} has reached {@code maxBytes}, or the slot ends. */
    void readRecords(RowReader rows, long maxBytes, ToLongFunction<RowRange> diskSizeEstimator) {
      RowRange range = requireNonNull(unreadRange);
      try (RowCursor cursor = rows.openCursor(range, ScanOrder.ASCENDING)) {
        while (cursor.advance()) {
          if (readBytes >= maxBytes) {
            unreadRange = range.startAt(cursor.getKey());
            unreadDiskBytes = 1 + diskSizeEstimator.applyAsLong(unreadRange);
            return;
          }
          addRecord(rows, new StoredRecord(cursor.getKey(), cursor.getValue()));
        }
      }
      unreadRange = null;
      unreadDiskBytes = 0;
    }

    private void addRecord(RowReader rows, StoredRecord record) {
      long rowBytes = (long) record.rowKey().bytes().length + record.row().length;
      long externalBytes = estimateExternalBytes(rows, record);
      int rowBlobBytes =
          record.row().length >= RocksStateStore.MIN_BLOB_BYTES ? record.row().length : 0;
      keyCount++;
      readBytes += rowBytes;
      sizeBytes += rowBytes + externalBytes;
      tableBytes += rowBytes - rowBlobBytes + BLOB_REFERENCE_BYTES;
      // Small fields count too, which can only make the missing bytes too few.
      blobBytes += rowBlobBytes + externalBytes;
      Outlier added =
          new Outlier(
              new Sums(1, rowBytes + externalBytes, rowBlobBytes + externalBytes),
              record.getLayout().hasElementRows() ? record.getElementKeys() : null,
              record.getLayout().hasElementRows()
                  ? externalBytes
                      - (long) record.getCollectionHeader().chunkCount() * ChunkedValue.CHUNK_BYTES
                  : 0);
      largestRecord = largestRecord.selectLarger(added);
      nextLargestRecord = nextLargestRecord.selectLarger(added);
      if (Long.bitCount(keyCount) == 1) {
        largestRecord = nextLargestRecord;
        nextLargestRecord = Outlier.NONE;
        skippedPrefix = nextSkippedPrefix;
        nextSkippedPrefix = new Sums(keyCount, sizeBytes, blobBytes);
      }
    }

    /**
     * Returns the records that stand for the unread ones. A large value that outweighs the others
     * is omitted: if such values are common, the size of the blob files shows that.
     */
    Sums sumExtrapolatedRecords() {
      Sums later = new Sums(keyCount, sizeBytes, blobBytes).subtract(skippedPrefix);
      Sums others = later.subtract(largestRecord.sums());
      return hasOutlier() ? others : later;
    }

    private boolean hasOutlier() {
      Sums others =
          new Sums(keyCount, sizeBytes, blobBytes)
              .subtract(skippedPrefix)
              .subtract(largestRecord.sums());
      return others.keyCount() > 1 && largestRecord.sums().blobBytes() > others.sizeBytes();
    }

    /**
     * Returns the size of the unread collections like an omitted one, which the blob files would
     * not show. The size on disk of the slot's other element rows bounds it.
     */
    long estimateOmittedElementBytes(long unreadCount, ToLongFunction<RowRange> diskSizeEstimator) {
      ElementKeys keys = largestRecord.keys();
      if (keys == null || !hasOutlier()) {
        return 0;
      }
      long ownBytes = Math.max(1, diskSizeEstimator.applyAsLong(keys.getRange(RowFamily.FIELD)));
      long slotBytes =
          diskSizeEstimator.applyAsLong(
              SlotRows.listRanges(RowFamily.FIELD, new SlotSet(List.of(new SlotRange(slot, slot))))
                  .getFirst());
      double similarCount =
          Math.min(
              (double) unreadCount / (keyCount - skippedPrefix.keyCount()),
              (double) Math.max(0, slotBytes - ownBytes) / ownBytes);
      return Math.round(similarCount * largestRecord.elementBytes());
    }
  }

  private final long[] keyCounts;
  private final long[] sizeBytes;

  private SlotSizes(int slotCount) {
    keyCounts = new long[slotCount];
    sizeBytes = new long[slotCount];
  }

  /**
   * Reads a bounded sample of {@code rows}.
   *
   * @param slots all those that may have rows
   * @param diskSizeEstimator returns the bytes that a range takes in the store's tables
   * @param blobBytes the size of the values of {@code slots} in blob files
   * @param refinementBytes what each further round may read, shared by the estimated sizes
   */
  public static SlotSizes measureSlots(
      RowReader rows,
      SlotSet slots,
      ToLongFunction<RowRange> diskSizeEstimator,
      long blobBytes,
      int refinementBytes) {
    List<Sample> samples = slots.toBits().stream().mapToObj(Sample::new).toList();
    samples.forEach(
        sample -> sample.readRecords(rows, SAMPLE_BYTES / samples.size(), diskSizeEstimator));
    long keyCount = KeyspaceMetadata.read(rows).keyCount;
    SlotSizes sizes = extrapolateSamples(samples, keyCount, blobBytes, diskSizeEstimator);
    for (int round = 0; round < MAX_REFINEMENT_ROUND_COUNT; round++) {
      List<Sample> partialSamples =
          samples.stream().filter(sample -> sample.unreadRange != null).toList();
      long[] estimates = sizes.sizeBytes;
      double sampledShare =
          (double) refinementBytes
              / partialSamples.stream().mapToLong(sample -> estimates[sample.slot]).sum();
      for (Sample sample : partialSamples) {
        long maxBytes = Math.round(sampledShare * (double) estimates[sample.slot]);
        // A smaller extension would change little, and cost a seek in most slots of an even store.
        if (maxBytes > 2 * sample.readBytes) {
          sample.readRecords(rows, maxBytes, diskSizeEstimator);
        }
      }
      sizes = extrapolateSamples(samples, keyCount, blobBytes, diskSizeEstimator);
    }
    return sizes;
  }

  private static SlotSizes extrapolateSamples(
      List<Sample> samples,
      long keyCount,
      long blobBytes,
      ToLongFunction<RowRange> diskSizeEstimator) {
    SlotSizes sizes = new SlotSizes(HashSlots.SLOT_COUNT);
    long unreadCount =
        Math.max(0, keyCount - samples.stream().mapToLong(sample -> sample.keyCount).sum());
    double keysPerByte =
        (double) unreadCount / samples.stream().mapToLong(sample -> sample.unreadDiskBytes).sum();
    long missingBlobBytes =
        blobBytes - samples.stream().mapToLong(sample -> sample.blobBytes).sum();
    Map<Integer, Double> blobWeights = new HashMap<>();
    for (Sample sample : samples) {
      int slot = sample.slot;
      long sampledCount = sample.keyCount;
      sizes.keyCounts[slot] = sampledCount;
      sizes.sizeBytes[slot] = sample.sizeBytes;
      if (sample.unreadRange == null) {
        continue;
      }
      long addedCount = Math.max(1, Math.round(keysPerByte * sample.unreadDiskBytes));
      sizes.keyCounts[slot] += addedCount;
      Sums typical = sample.sumExtrapolatedRecords();
      sizes.sizeBytes[slot] += typical.sizeBytes() / typical.keyCount() * addedCount;
      long elementBytes = sample.estimateOmittedElementBytes(addedCount, diskSizeEstimator);
      sizes.sizeBytes[slot] += elementBytes;
      missingBlobBytes -= typical.blobBytes() / typical.keyCount() * addedCount + elementBytes;
      // The table bytes decide if no sample has a large value. A slot has at least one unread row.
      blobWeights.put(
          slot,
          (sample.unreadDiskBytes + (double) sample.tableBytes / sampledCount)
              * (1 + sample.blobBytes)
              / sample.tableBytes);
    }
    if (missingBlobBytes > MIN_MISSING_BLOB_SHARE * (double) blobBytes) {
      sizes.distributeBytes(missingBlobBytes, blobWeights);
    }
    return sizes;
  }

  private void distributeBytes(long byteCount, Map<Integer, Double> weightsBySlot) {
    double bytesPerWeight =
        (double) byteCount / weightsBySlot.values().stream().mapToDouble(Double::doubleValue).sum();
    weightsBySlot.forEach((slot, weight) -> sizeBytes[slot] += Math.round(bytesPerWeight * weight));
  }

  public long getKeyCount(int slot) {
    return slot < keyCounts.length ? keyCounts[slot] : 0;
  }

  public long getSizeBytes(int slot) {
    return slot < sizeBytes.length ? sizeBytes[slot] : 0;
  }

  private static long estimateExternalBytes(RowReader rows, StoredRecord record) {
    if (!record.getLayout().hasElementRows()) {
      return record.isChunked() ? record.getLength() : 0;
    }
    CollectionHeader header = record.getCollectionHeader();
    try (RowCursor elements =
        rows.openCursor(record.getElementKeys().getRange(RowFamily.FIELD), ScanOrder.ASCENDING)) {
      int keyBytes = elements.advance() ? elements.getKey().bytes().length : 0;
      // A rank tree has about one more copy of each key.
      long elementBytes =
          keyBytes == 0
              ? 0
              : (header.hasRankTree() ? 2L : 1L) * keyBytes + elements.getValueLength();
      return header.elementCount() * elementBytes
          + (long) header.chunkCount() * ChunkedValue.CHUNK_BYTES;
    }
  }
}
