package io.rejoindb.records.keyspace;

import io.rejoindb.config.SlotRange;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.records.store.EntryAnnotation;
import io.rejoindb.records.store.GroupState;
import io.rejoindb.records.store.RowFamily;
import io.rejoindb.records.store.RowKey;
import io.rejoindb.records.store.RowRange;
import io.rejoindb.records.store.RowReader;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state that belongs to a range of slots. Records, fields and chunks are contiguous and are
 * copied unchanged, since ids need to be unique only within a slot. Expiry rows and the key count
 * follow from the records. Token results are selected from the rows of {@link RowFamily#TOKEN}, and
 * age out at the source.
 */
public final class SlotRows {
  private SlotRows() {}

  /** Returns whether a group with {@code rows} may be the source or the target of a copy. */
  public static boolean canTransferSlots(RowReader rows) {
    return GroupState.read(rows).format().isAtLeast(GroupFormat.SLOT_TAGS)
        && !LegacyFormat.isMigrating(rows);
  }

  /** Returns the rows to copy and to drop. */
  public static List<RowRange> listRanges(SlotRange slots) {
    return List.of(
        new RowRange(
            RowKeys.forChunk(slots.first(), 0, 0), RowKeys.forChunk(slots.last() + 1, 0, 0)),
        createRange(RowFamily.CHUNKED_FIELD, slots),
        createRange(RowFamily.FIELD, slots),
        createRange(RowFamily.RECORD, slots));
  }

  /** Returns the results in a token row that belong to {@code slots}, or have no known slot. */
  public static List<TokenTable.StoredToken> listTokens(RowKey key, byte[] row, SlotRange slots) {
    return TokenTable.decodeRow(key, row).stream()
        .filter(token ->
            token.result().slot() == SlotTag.ABSENT || slots.contains(token.result().slot()))
        .toList();
  }

  /** Returns the highest version or id that a group with {@code rows} has issued. */
  public static long readLastVersion(RowReader rows) {
    return KeyspaceMetadata.read(rows).lastVersion;
  }

  /** Makes the later versions and ids of {@code target} exceed {@code sourceLastVersion}. */
  public static void raiseLastVersion(KeyspaceWriter target, long sourceLastVersion) {
    KeyspaceMetadata metadata = target.getMetadata();
    metadata.lastVersion = Math.max(metadata.lastVersion, sourceLastVersion);
  }

  /** Imports a row of {@link #listRanges}, or drops it if {@code row} is null. */
  public static void transferRow(KeyspaceWriter keyspace, RowKey key, byte @Nullable [] row) {
    if (key.bytes()[0] == RowFamily.RECORD.getPrefix()) {
      byte[] oldRow = keyspace.overlay.getValue(key);
      keyspace.getMetadata().keyCount += (row == null ? 0 : 1) - (oldRow == null ? 0 : 1);
      keyspace.getForks().recordChange(key);
      keyspace.expiryIndex.updateRow(key, getExpiryTime(key, oldRow), getExpiryTime(key, row));
      keyspace.overlay.addAnnotation(new EntryAnnotation(EntryAnnotation.Kind.TRANSFERRED, 0));
    }
    if (row == null) {
      keyspace.overlay.deleteRow(key);
    } else {
      keyspace.overlay.putRow(key, row);
    }
  }

  private static long getExpiryTime(RowKey key, byte @Nullable [] row) {
    return row == null ? StoredRecord.NO_EXPIRY : new StoredRecord(key, row).getExpiryTime();
  }

  private static RowRange createRange(RowFamily family, SlotRange slots) {
    return new RowRange(
        RowKey.of(family.allocateKey(Short.BYTES).putShort((short) slots.first())),
        RowKey.of(family.allocateKey(Short.BYTES).putShort((short) (slots.last() + 1))));
  }
}
