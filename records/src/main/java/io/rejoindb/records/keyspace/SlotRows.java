package io.rejoindb.records.keyspace;

import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.records.row.IndexKeys;
import io.rejoindb.records.row.RowKeys;
import io.rejoindb.records.row.SlotTag;
import io.rejoindb.resp.search.IndexCatalog;
import io.rejoindb.store.ConcatenatedCursor;
import io.rejoindb.store.RowCursor;
import io.rejoindb.store.RowFamily;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowRange;
import io.rejoindb.store.RowReader;
import io.rejoindb.store.ScanOrder;
import io.rejoindb.store.state.GroupState;
import io.rejoindb.store.state.LegacyDisputeRows;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.ToLongBiFunction;
import org.jspecify.annotations.Nullable;

/**
 * The state that belongs to a set of slots. Records and the rows of their values are contiguous and
 * are copied unchanged, since ids need to be unique only within a slot. Expiry rows follow from the
 * records. The key count includes only owned slots. Token results are selected from the rows of
 * {@link RowFamily#TOKEN}, and age out at the source.
 */
public final class SlotRows {
  /** Precedes every row. */
  public static final RowKey START_KEY = new RowKey(new byte[0]);

  /** Follows every row. */
  public static final RowKey END_KEY = new RowKey(new byte[] {(byte) 0xff});

  private static final List<RowFamily> FAMILIES =
      List.of(
          RowFamily.CHUNK,
          RowFamily.CHUNKED_FIELD,
          RowFamily.FIELD,
          RowFamily.RANK_NODE,
          RowFamily.LOOKUP,
          RowFamily.RECORD);

  private SlotRows() {}

  /** Returns whether a group with {@code rows} may be the source or the target of a copy. */
  public static boolean canTransferSlots(RowReader rows) {
    return GroupState.read(rows).format().isAtLeast(GroupFormat.SLOT_TAGS)
        && !LegacyFormat.isMigrating(rows);
  }

  /** Returns the rows to copy and to drop, in ascending order. */
  public static List<RowRange> listRanges(SlotSet slots) {
    return FAMILIES.stream().flatMap(family -> listRanges(family, slots).stream()).toList();
  }

  public static List<RowRange> listRanges(RowFamily family, SlotSet slots) {
    IntFunction<RowKey> toFirstKey =
        slot ->
            family == RowFamily.CHUNK
                ? RowKeys.forChunk(slot, 0, 0)
                : RowKey.of(family.allocateKey(Short.BYTES).putShort((short) slot));
    return slots.ranges().stream()
        .map(range ->
            new RowRange(toFirstKey.apply(range.first()), toFirstKey.apply(range.last() + 1)))
        .toList();
  }

  /** Returns whether {@code key} is in {@link #listRanges} of {@code slots}. */
  public static boolean isRowOf(SlotSet slots, RowKey key) {
    for (RowFamily family : FAMILIES) {
      if (key.bytes().length > Short.BYTES && key.bytes()[0] == family.getPrefix()) {
        return slots.contains(
            family == RowFamily.CHUNK
                ? SlotTag.readSlot(ByteBuffer.wrap(key.bytes()).position(1))
                : RowKeys.getSlot(key));
      }
    }
    return false;
  }

  /**
   * Visits the rows of ascending {@code ranges} from {@code startKey} on, until the costs that
   * {@code visitor} returns reach {@code maxCost}. Returns the next start key, or {@link #END_KEY}.
   */
  public static RowKey scanRows(
      RowReader snapshot,
      List<RowRange> ranges,
      RowKey startKey,
      long maxCost,
      ToLongBiFunction<RowKey, byte[]> visitor) {
    try (RowCursor rows =
        new ConcatenatedCursor(
            snapshot,
            ranges.stream().map(range -> range.startAt(startKey)).toList(),
            ScanOrder.ASCENDING)) {
      for (long cost = 0; rows.advance(); ) {
        RowKey key = rows.getKey();
        cost += visitor.applyAsLong(key, rows.getValue());
        if (cost >= maxCost) {
          return key.getSuccessor();
        }
      }
    }
    return END_KEY;
  }

  public static long countRecords(RowReader snapshot, SlotSet slots) {
    long recordCount = 0;
    try (RowCursor rows =
        new ConcatenatedCursor(
            snapshot, listRanges(RowFamily.RECORD, slots), ScanOrder.ASCENDING)) {
      while (rows.advance()) {
        recordCount++;
      }
    }
    return recordCount;
  }

  /** Returns the results in a token row that belong to {@code slots}, or have no known slot. */
  public static List<TokenTable.StoredToken> listTokens(RowKey key, byte[] row, SlotSet slots) {
    return TokenTable.decodeRow(key, row).stream()
        .filter(token ->
            token.result().slot() == SlotTag.ABSENT || slots.contains(token.result().slot()))
        .toList();
  }

  public static long readKeyCount(RowReader rows) {
    return KeyspaceMetadata.read(rows).keyCount;
  }

  public static void addKeyCount(KeyspaceWriter keyspace, long addedCount) {
    keyspace.getMetadata().keyCount += addedCount;
  }

  /** Returns the highest version or id that a group with {@code rows} has issued. */
  public static long readLastVersion(RowReader rows) {
    return KeyspaceMetadata.read(rows).lastVersion;
  }

  public static long getLastVersion(KeyspaceWriter keyspace) {
    return keyspace.getMetadata().lastVersion;
  }

  /** Returns the last version if {@code row} holds it, and otherwise 0. */
  public static long decodeLastVersion(RowKey key, byte @Nullable [] row) {
    return key.equals(RowKeys.METADATA) ? KeyspaceMetadata.decode(row).lastVersion : 0;
  }

  /** Makes the later versions and ids of {@code target} exceed {@code sourceLastVersion}. */
  public static void raiseLastVersion(KeyspaceWriter target, long sourceLastVersion) {
    KeyspaceMetadata metadata = target.getMetadata();
    metadata.lastVersion = Math.max(metadata.lastVersion, sourceLastVersion);
  }

  /** See {@link LegacyDisputeRows}. */
  public static SlotSet readDisputedSlots(KeyspaceWriter keyspace) {
    return LegacyDisputeRows.readSlots(keyspace.overlay);
  }

  public static byte @Nullable [] readRow(KeyspaceWriter keyspace, RowKey key) {
    return keyspace.overlay.getValue(key);
  }

  /** Imports a row, which must be new if it is a record. Returns the number of added records. */
  public static int insertRow(KeyspaceWriter keyspace, RowKey key, byte[] row) {
    return transferRow(keyspace, key, null, row);
  }

  /** Imports a row, or its deletion if {@code row} is null. Returns the number of added records. */
  public static int replaceRow(KeyspaceWriter keyspace, RowKey key, byte @Nullable [] row) {
    return transferRow(keyspace, key, isRecord(key) ? readRow(keyspace, key) : null, row);
  }

  /** Deletes a row. If it is a record, {@code storedRow} must be its value. */
  public static void dropRow(KeyspaceWriter keyspace, RowKey key, byte @Nullable [] storedRow) {
    transferRow(keyspace, key, storedRow, null);
  }

  public static void dropUnreachableRows(KeyspaceWriter keyspace, RowRange range) {
    keyspace.overlay.deleteUnreachableRows(range);
  }

  private static int transferRow(
      KeyspaceWriter keyspace, RowKey key, byte @Nullable [] oldRow, byte @Nullable [] row) {
    if (isRecord(key)) {
      keyspace.getRecords().transferRecord(key, oldRow, row);
    } else if (row != null && key.equals(IndexKeys.CATALOG)) {
      keyspace.mergeIndexCatalog(IndexCatalog.decode(row));
    } else if (row == null) {
      keyspace.overlay.deleteRow(key);
    } else {
      keyspace.overlay.putRow(key, row);
    }
    return isRecord(key) ? Boolean.compare(row != null, oldRow != null) : 0;
  }

  public static boolean isRecord(RowKey key) {
    return key.bytes()[0] == RowFamily.RECORD.getPrefix();
  }
}
