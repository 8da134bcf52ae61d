package io.rejoindb.records.keyspace;

import static java.util.Objects.requireNonNull;

import io.rejoindb.config.SlotSet;
import io.rejoindb.records.store.RocksStateStore;
import io.rejoindb.records.store.RowCursor;
import io.rejoindb.records.store.RowKey;
import io.rejoindb.records.store.RowRange;
import io.rejoindb.records.store.RowReader;
import io.rejoindb.records.store.ScanOrder;
import io.rejoindb.resp.HashSlots;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The key count and uncompressed size of each slot. Both are exact for a slot with few keys. The
 * others share the remaining keys by their size on disk, and their first keys give the mean size.
 * That size on disk omits blob files, so what they hold beyond the result is added afterwards.
 */
public final class SlotSizes {
  public static final SlotSizes EMPTY = new SlotSizes(0);

  private static final int SAMPLE_BYTES = 32 << 20;

  /** About the size in a table of a row whose value is in a blob file, without its key. */
  private static final int BLOB_REFERENCE_BYTES = 20;

  /** A smaller difference is within the error of the estimate of the blob files. */
  private static final double MIN_MISSING_BLOB_SHARE = 0.1;

  /** The size of a slot's first records in the tables, and that of their values in blob files. */
  private static final class Sample {
    long tableBytes;
    long blobBytes;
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
   */
  public static SlotSizes measureSlots(
      RowReader rows, SlotSet slots, ToLongFunction<RowRange> diskSizeEstimator, long blobBytes) {
    SlotSizes sizes = new SlotSizes(HashSlots.SLOT_COUNT);
    int[] slotNumbers = slots.toBits().stream().toArray();
    Map<Integer, Long> diskBytesBySlot = new HashMap<>();
    Map<Integer, Sample> samples = new HashMap<>();
    for (int slot : slotNumbers) {
      Sample sample = new Sample();
      samples.put(slot, sample);
      RowRange range =
          new RowRange(
              RowKeys.forRecord(slot, new byte[0]), RowKeys.forRecord(slot + 1, new byte[0]));
      RowKey unreadKey =
          sizes.sampleSlot(rows, slot, range, SAMPLE_BYTES / slotNumbers.length, sample);
      if (unreadKey != null) {
        diskBytesBySlot.put(slot, 1 + diskSizeEstimator.applyAsLong(range.startAt(unreadKey)));
      }
    }
    long unreadCount =
        Math.max(0, KeyspaceMetadata.read(rows).keyCount - Arrays.stream(sizes.keyCounts).sum());
    double keysPerByte =
        (double) unreadCount / diskBytesBySlot.values().stream().mapToLong(Long::longValue).sum();
    long missingBlobBytes =
        blobBytes - samples.values().stream().mapToLong(sample -> sample.blobBytes).sum();
    Map<Integer, Double> blobWeights = new HashMap<>();
    for (var entry : diskBytesBySlot.entrySet()) {
      int slot = entry.getKey();
      Sample sample = requireNonNull(samples.get(slot));
      long sampledCount = sizes.keyCounts[slot];
      long addedCount = Math.max(1, Math.round(keysPerByte * entry.getValue()));
      sizes.keyCounts[slot] += addedCount;
      sizes.sizeBytes[slot] = sizes.sizeBytes[slot] / sampledCount * sizes.keyCounts[slot];
      missingBlobBytes -= sample.blobBytes / sampledCount * addedCount;
      // The table bytes decide if no sample has a large value. A slot has at least one unread row.
      blobWeights.put(
          slot,
          (entry.getValue() + (double) sample.tableBytes / sampledCount)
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

  /** Returns the first key after the sample, or null if that is the whole slot. */
  private @Nullable RowKey sampleSlot(
      RowReader rows, int slot, RowRange range, int maxBytes, Sample sample) {
    try (RowCursor cursor = rows.openCursor(range, ScanOrder.ASCENDING)) {
      for (long readBytes = 0; cursor.advance(); keyCounts[slot]++) {
        if (readBytes >= maxBytes) {
          return cursor.getKey();
        }
        var record = new StoredRecord(cursor.getKey(), cursor.getValue());
        long rowBytes = (long) record.rowKey().bytes().length + record.row().length;
        readBytes += rowBytes;
        long externalBytes = estimateExternalBytes(rows, record);
        sizeBytes[slot] += rowBytes + externalBytes;
        int rowBlobBytes =
            record.row().length >= RocksStateStore.MIN_BLOB_BYTES ? record.row().length : 0;
        sample.tableBytes += rowBytes - rowBlobBytes + BLOB_REFERENCE_BYTES;
        // Small fields count too, which can only make the missing bytes too few.
        sample.blobBytes += rowBlobBytes + externalBytes;
      }
      return null;
    }
  }

  private static long estimateExternalBytes(RowReader rows, StoredRecord record) {
    if (record.getEncoding() != StoredRecord.LARGE_HASH) {
      return record.isChunked() ? record.getLength() : 0;
    }
    try (RowCursor fields =
        rows.openCursor(RowRange.ofPrefix(record.getFieldPrefix()), ScanOrder.ASCENDING)) {
      int fieldBytes =
          fields.advance() ? fields.getKey().bytes().length + fields.getValue().length : 0;
      return record.getLargeHashFieldCount() * fieldBytes
          + (long) record.getLargeHashChunkCount() * ChunkedValue.CHUNK_BYTES;
    }
  }
}
