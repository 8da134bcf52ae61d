package io.rejoindb.records.partition;

import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.records.keyspace.SlotRows;

/**
 * Orders the puts and removals of a row by the versions of its record's group. Those rise across
 * leader changes and slot moves, so a removal can delete only what was put before it was decided.
 */
final class Stamps {
  private Stamps() {}

  /** Returns a stamp that exceeds that of every removal so far. */
  static long getPutStamp(KeyspaceWriter keyspace) {
    return SlotRows.getLastVersion(keyspace) + 1;
  }

  /**
   * Returns a stamp that covers every put so far. It is valid once the open entry has committed.
   */
  static long allocateRemovalStamp(KeyspaceWriter keyspace) {
    long stamp = getPutStamp(keyspace);
    SlotRows.raiseLastVersion(keyspace, stamp);
    return stamp;
  }
}
