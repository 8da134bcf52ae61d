package io.rejoindb.records.moves;

import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.records.keyspace.SlotRows;
import io.rejoindb.store.MetadataRow;
import io.rejoindb.store.RowKey;
import java.nio.ByteBuffer;

/**
 * The row with the highest group id limit that a leader of a recovered history has known. A later
 * leader thus waits for the same groups, whatever its own files list. Earlier builds ignore it.
 */
final class GroupIdLimitRow {
  private static final RowKey KEY = MetadataRow.GROUP_ID_LIMIT.createKey();

  private GroupIdLimitRow() {}

  /** Raises the stored limit to at least {@code limit}, and returns the result. */
  static int raiseLimit(KeyspaceWriter keyspace, int limit) {
    int storedLimit = readLimit(keyspace);
    if (limit > storedLimit) {
      writeLimit(keyspace, limit);
    }
    return Math.max(limit, storedLimit);
  }

  /** A restored cluster can lack groups that the original had added, and had given no slots. */
  static void lowerLimit(KeyspaceWriter keyspace, int limit) {
    if (limit < readLimit(keyspace)) {
      writeLimit(keyspace, limit);
    }
  }

  private static int readLimit(KeyspaceWriter keyspace) {
    byte[] row = SlotRows.readRow(keyspace, KEY);
    return row == null ? 0 : ByteBuffer.wrap(row).getInt();
  }

  private static void writeLimit(KeyspaceWriter keyspace, int limit) {
    SlotRows.insertRow(keyspace, KEY, ByteBuffer.allocate(Integer.BYTES).putInt(limit).array());
  }
}
