package io.rejoindb.records.keyspace;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.records.row.RowKeys;
import io.rejoindb.records.row.StoredRecord;
import io.rejoindb.store.MetadataRow;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowReader;
import io.rejoindb.store.overlay.RowOverlay;
import io.rejoindb.store.state.GroupState;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * A <em>stamp</em> is a text that differs after any change to a key. It is computed from replicated
 * rows alone, so any later leader can compare it.
 *
 * <p>The stamp of a record is its version. A key that is missing twice may have existed in between,
 * so its stamp names everything that can have removed it: the last deletion among the keys with its
 * hash, the last flush, and the epoch of its slot, because those two rows stay with their group.
 * None of the three ever returns to an earlier value: a slot deletes each version once.
 */
public final class WatchStamps {
  private static final RowKey LAST_FLUSH_ROW = MetadataRow.LAST_FLUSH.createKey();

  private WatchStamps() {}

  /** Throws a {@link CommandException} if a leader that records no deletions can still follow. */
  public static void checkFormat(KeyspaceReader keyspace) {
    if (!GroupState.read(keyspace.getRows()).format().isAtLeast(GroupFormat.V6)) {
      throw new CommandException("ERR RJ.WATCH needs group format 6; run finalize-upgrade");
    }
  }

  public static byte[] computeStamp(KeyspaceReader keyspace, byte[] key) {
    long version = keyspace.getVersion(key);
    String stamp = version != 0 ? Long.toString(version) : describeAbsence(keyspace, key);
    return stamp.getBytes(US_ASCII);
  }

  private static String describeAbsence(KeyspaceReader keyspace, byte[] key) {
    RowReader rows = keyspace.getRows();
    RowKey recordKey = RowKeys.forRecord(key);
    // An expired record counts as deleted, so that its later deletion changes no stamp.
    byte[] expiredRow = rows.getValue(recordKey);
    byte[] deletion =
        expiredRow == null
            ? rows.getValue(createDeletionKey(recordKey))
            : encodeDeletion(new StoredRecord(recordKey, expiredRow));
    return formatRow(deletion)
        + "."
        + formatRow(rows.getValue(LAST_FLUSH_ROW))
        + "."
        + keyspace.getOwnership().getEpoch(RowKeys.getSlot(recordKey));
  }

  static void recordDeletion(RowOverlay overlay, StoredRecord record) {
    overlay.putRow(createDeletionKey(record.rowKey()), encodeDeletion(record));
  }

  /** {@code version} must be new. */
  static void recordFlush(RowOverlay overlay, long version) {
    overlay.putRow(LAST_FLUSH_ROW, ByteBuffer.allocate(Long.BYTES).putLong(version).array());
  }

  private static RowKey createDeletionKey(RowKey recordKey) {
    short bucket = (short) RowKey.computeHash(recordKey.bytes());
    return RowKey.of(MetadataRow.LAST_DELETION.allocateKey().putShort(bucket));
  }

  private static byte[] encodeDeletion(StoredRecord record) {
    return ByteBuffer.allocate(Short.BYTES + Long.BYTES)
        .putShort((short) record.getSlot())
        .putLong(record.getVersion())
        .array();
  }

  private static String formatRow(byte @Nullable [] row) {
    return row == null ? "" : HexFormat.of().formatHex(row);
  }
}
