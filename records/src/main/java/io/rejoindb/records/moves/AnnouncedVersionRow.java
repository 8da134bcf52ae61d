package io.rejoindb.records.moves;

import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.records.keyspace.SlotRows;
import io.rejoindb.records.keyspace.VersionEpochs;
import io.rejoindb.store.MetadataRow;
import io.rejoindb.store.RowKey;
import java.nio.ByteBuffer;

/**
 * The row with the highest version at which another group has said that its recovered history
 * starts. Only a claim continues after it: if every group did, each forced recovery in the cluster
 * would use up a range of versions. Earlier builds ignore it. Only a task may call these methods.
 */
final class AnnouncedVersionRow {
  private static final RowKey KEY = MetadataRow.ANNOUNCED_VERSION.createKey();

  private AnnouncedVersionRow() {}

  static long readVersion(KeyspaceWriter keyspace) {
    byte[] row = SlotRows.readRow(keyspace, KEY);
    return row == null ? 0 : ByteBuffer.wrap(row).getLong();
  }

  static void raiseVersion(KeyspaceWriter keyspace, long version) {
    if (keyspace.getFormat().isAtLeast(GroupFormat.SLOT_TAGS) && version > readVersion(keyspace)) {
      SlotRows.insertRow(keyspace, KEY, ByteBuffer.allocate(Long.BYTES).putLong(version).array());
    }
  }

  /** A restore moves the versions of every group to their next range. */
  static void advanceRange(KeyspaceWriter keyspace) {
    long version = readVersion(keyspace);
    if (version > 0) {
      raiseVersion(keyspace, VersionEpochs.getNextRangeStart(version));
    }
  }
}
