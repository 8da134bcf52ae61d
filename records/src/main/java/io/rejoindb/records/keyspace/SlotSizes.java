package io.rejoindb.records.keyspace;

import io.rejoindb.config.SlotSet;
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
 */
public final class SlotSizes {
  public static final SlotSizes EMPTY = new SlotSizes(0);

  private static final int SAMPLE_BYTES = 32 << 20;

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
   * @param diskSizeEstimator returns the bytes that a range takes in the store
   */
  public static SlotSizes measureSlots(
      RowReader rows, SlotSet slots, ToLongFunction<RowRange> diskSizeEstimator) {
    SlotSizes sizes = new SlotSizes(HashSlots.SLOT_COUNT);
    int[] slotNumbers = slots.toBits().stream().toArray();
    Map<Integer, Long> diskBytesBySlot = new HashMap<>();
    for (int slot : slotNumbers) {
      RowRange range =
          new RowRange(
              RowKeys.forRecord(slot, new byte[0]), RowKeys.forRecord(slot + 1, new byte[0]));
      RowKey unreadKey = sizes.sampleSlot(rows, slot, range, SAMPLE_BYTES / slotNumbers.length);
      if (unreadKey != null) {
        diskBytesBySlot.put(slot, 1 + diskSizeEstimator.applyAsLong(range.startAt(unreadKey)));
      }
    }
    long unreadCount =
        Math.max(0, KeyspaceMetadata.read(rows).keyCount - Arrays.stream(sizes.keyCounts).sum());
    double keysPerByte =
        (double) unreadCount / diskBytesBySlot.values().stream().mapToLong(Long::longValue).sum();
    diskBytesBySlot.forEach((slot, diskBytes) -> {
      long meanBytes = sizes.sizeBytes[slot] / sizes.keyCounts[slot];
      sizes.keyCounts[slot] += Math.max(1, Math.round(keysPerByte * diskBytes));
      sizes.sizeBytes[slot] = meanBytes * sizes.keyCounts[slot];
    });
    return sizes;
  }

  public long getKeyCount(int slot) {
    return slot < keyCounts.length ? keyCounts[slot] : 0;
  }

  public long getSizeBytes(int slot) {
    return slot < sizeBytes.length ? sizeBytes[slot] : 0;
  }

  /** Returns the first key after the sample, or null if that is the whole slot. */
  private @Nullable RowKey sampleSlot(RowReader rows, int slot, RowRange range, int maxBytes) {
    try (RowCursor cursor = rows.openCursor(range, ScanOrder.ASCENDING)) {
      for (long readBytes = 0; cursor.advance(); keyCounts[slot]++) {
        if (readBytes >= maxBytes) {
          return cursor.getKey();
        }
        var record = new StoredRecord(cursor.getKey(), cursor.getValue());
        long rowBytes = (long) record.rowKey().bytes().length + record.row().length;
        readBytes += rowBytes;
        sizeBytes[slot] += rowBytes + estimateExternalBytes(rows, record);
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
