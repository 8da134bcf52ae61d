package io.rejoindb.records.moves;

import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.DataEntry;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.port.EntryQueryResult;
import io.rejoindb.records.keyspace.SlotRows;
import io.rejoindb.records.keyspace.TokenTable;
import io.rejoindb.records.row.IndexKeys;
import io.rejoindb.store.RowFamily;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowRange;
import io.rejoindb.store.RowReader;
import io.rejoindb.store.entry.EntryAnnotation;
import io.rejoindb.store.entry.EntryPayload;
import io.rejoindb.store.entry.EntryVisitor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Makes one {@link RowBatch} of committed entries and a snapshot. It runs on a worker. */
final class RowBatchReader implements EntryVisitor {
  /** The scan keeps up with the changes of a batch, up to this multiple of its usual size. */
  private static final int MAX_SCAN_FACTOR = 16;

  /** A row or a token costs the target about as much as this many further bytes. */
  private static final int ROW_OVERHEAD_BYTES = 128;

  /** Most token rows belong to other slots, and skipping them costs only the source. */
  private static final int TOKEN_ROW_DISCOUNT = 32;

  private final SlotSet slots;
  private final RowKey startKey;
  private final long scanBytes;
  private final Map<RowKey, RowBatch.Row> changedRows = new LinkedHashMap<>();
  private final List<RowRange> unreachableRanges = new ArrayList<>();
  private final List<TokenTable.StoredToken> tokens = new ArrayList<>();
  private final List<RowBatch.Row> newRows = new ArrayList<>();
  private long lastVersion;

  /** The cost of the rows that the entries have written ahead of the scan. */
  private long deferredBytes;

  RowBatchReader(SlotSet slots, @Nullable CopyPosition from, long scanBytes) {
    this.scanBytes = scanBytes;
    this.slots = slots;
    startKey = from == null ? SlotRows.START_KEY : from.nextKey();
  }

  /**
   * Returns the batch that ends with the last of {@code entries}.
   *
   * @param snapshot must include those entries if the batch {@code advancesScan}
   */
  RowBatch readBatch(
      HistoryId history,
      EntryQueryResult.Entries entries,
      RowReader snapshot,
      boolean advancesScan) {
    for (LogEntry entry : entries.entries()) {
      if (entry instanceof DataEntry data) {
        try {
          EntryPayload.visitContent(data.payload(), this);
        } catch (IOException failure) {
          throw new UncheckedIOException(failure);
        }
      }
    }
    RowKey nextKey = startKey;
    if (advancesScan) {
      // The target's index catalog must be at least as late as the source's at the freeze.
      byte[] catalog =
          startKey.equals(SlotRows.START_KEY) ? snapshot.getValue(IndexKeys.CATALOG) : null;
      if (catalog != null) {
        visitRow(IndexKeys.CATALOG, catalog);
      }
      List<RowRange> ranges = new ArrayList<>(SlotRows.listRanges(slots));
      ranges.add(RowFamily.TOKEN.getRange());
      long changedBytes = changedRows.values().stream().mapToLong(RowBatch.Row::getSizeBytes).sum();
      // Otherwise rows that are inserted ahead of the scan could keep it from ending.
      long neededBytes = changedBytes + 2 * deferredBytes;
      nextKey =
          SlotRows.scanRows(
              snapshot,
              ranges,
              startKey,
              Math.clamp(neededBytes, scanBytes, MAX_SCAN_FACTOR * scanBytes),
              this::addScannedRow);
    }
    return new RowBatch(
        List.copyOf(changedRows.values()),
        unreachableRanges,
        tokens,
        newRows,
        Math.max(lastVersion, SlotRows.readLastVersion(snapshot)),
        new CopyPosition(history, entries.getLastPosition(), nextKey));
  }

  @Override
  public void visitAnnotation(EntryAnnotation annotation) {}

  @Override
  public void visitRow(RowKey key, byte @Nullable [] value) {
    lastVersion = Math.max(lastVersion, SlotRows.decodeLastVersion(key, value));
    if (key.equals(IndexKeys.CATALOG)) {
      changedRows.put(key, new RowBatch.Row(key, value));
    }
    boolean isScanned = key.compareTo(startKey) < 0;
    if (isTokenRow(key) && value != null) {
      List<TokenTable.StoredToken> found = SlotRows.listTokens(key, value, slots);
      if (isScanned) {
        tokens.addAll(found);
      } else {
        deferredBytes += computeTokenCost(value, found);
      }
    } else if (SlotRows.isRowOf(slots, key)) {
      RowBatch.Row row = new RowBatch.Row(key, value);
      if (isScanned) {
        changedRows.put(key, row);
      } else {
        deferredBytes += computeRowCost(row);
      }
    }
  }

  /** No family is deleted while the group has a move. */
  @Override
  public void visitDeletedRange(RowRange range) {
    if (SlotRows.isRowOf(slots, range.start())) {
      unreachableRanges.add(range);
    }
  }

  private static boolean isTokenRow(RowKey key) {
    return key.bytes()[0] == RowFamily.TOKEN.getPrefix();
  }

  private long addScannedRow(RowKey key, byte[] value) {
    if (!isTokenRow(key)) {
      newRows.add(new RowBatch.Row(key, value));
      return computeRowCost(newRows.getLast());
    }
    List<TokenTable.StoredToken> found = SlotRows.listTokens(key, value, slots);
    tokens.addAll(found);
    return computeTokenCost(value, found);
  }

  private static long computeRowCost(RowBatch.Row row) {
    return ROW_OVERHEAD_BYTES + row.getSizeBytes();
  }

  private static long computeTokenCost(byte[] value, List<TokenTable.StoredToken> found) {
    return (ROW_OVERHEAD_BYTES + value.length) / TOKEN_ROW_DISCOUNT
        + (long) found.size() * ROW_OVERHEAD_BYTES;
  }
}
