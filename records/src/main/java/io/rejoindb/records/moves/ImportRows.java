package io.rejoindb.records.moves;

import io.rejoindb.consensus.codec.Decoder;
import io.rejoindb.consensus.codec.Encoder;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.records.keyspace.SlotRows;
import io.rejoindb.store.MetadataRow;
import io.rejoindb.store.RowKey;
import java.nio.ByteBuffer;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The rows in which a target keeps the position and the key count of each import. */
final class ImportRows {

  private ImportRows() {}

  static @Nullable CopyPosition readPosition(KeyspaceWriter keyspace, UUID moveId) {
    byte[] row = SlotRows.readRow(keyspace, createKey(MetadataRow.IMPORT_POSITION, moveId));
    return row == null ? null : Decoder.decode(ByteBuffer.wrap(row), MoveCodec::readPosition);
  }

  static void writePosition(KeyspaceWriter keyspace, UUID moveId, CopyPosition position) {
    SlotRows.insertRow(
        keyspace,
        createKey(MetadataRow.IMPORT_POSITION, moveId),
        Encoder.encode(position, MoveCodec::writePosition));
  }

  static long readKeyCount(KeyspaceWriter keyspace, UUID moveId) {
    byte[] row = SlotRows.readRow(keyspace, createKey(MetadataRow.IMPORT_KEY_COUNT, moveId));
    return row == null ? 0 : ByteBuffer.wrap(row).getLong();
  }

  static void writeKeyCount(KeyspaceWriter keyspace, UUID moveId, long keyCount) {
    SlotRows.insertRow(
        keyspace,
        createKey(MetadataRow.IMPORT_KEY_COUNT, moveId),
        Encoder.encode(keyCount, Encoder::writeLong));
  }

  static void deleteRows(KeyspaceWriter keyspace, UUID moveId) {
    SlotRows.dropRow(keyspace, createKey(MetadataRow.IMPORT_POSITION, moveId), null);
    SlotRows.dropRow(keyspace, createKey(MetadataRow.IMPORT_KEY_COUNT, moveId), null);
  }

  private static RowKey createKey(MetadataRow row, UUID moveId) {
    return RowKey.of(
        row.allocateKey()
            .putLong(moveId.getMostSignificantBits())
            .putLong(moveId.getLeastSignificantBits()));
  }
}
