package io.rejoindb.records.partition;

import io.rejoindb.records.lookup.LookupRows;
import io.rejoindb.records.row.RowKeys;
import io.rejoindb.store.RowKey;

/**
 * One step for one row of a partitioned index. It may be lost, repeated, reordered and delayed.
 *
 * @param stamp a version of the record's group, and so comparable with all stamps of that row
 */
public record RowOperation(Kind kind, RowKey row, long stamp) {
  /** The order is part of the wire format. */
  public enum Kind {
    /** Creates the row, or raises its stamp. */
    PUT,
    /** Deletes the row unless it has a higher stamp. */
    REMOVE,
    /** Asks the record's leader to remove the row unless the record needs it. It has no stamp. */
    CHECK
  }

  /** The order is part of the wire format. */
  public enum Result {
    /** The group does not serve the slot now. */
    RETRY,
    DONE,
    /** A check has found the row stale. */
    STALE
  }

  static RowOperation createCheck(RowKey row) {
    return new RowOperation(Kind.CHECK, row, 0);
  }

  /** Returns the slot whose owner executes this operation. */
  int getSlot() {
    return kind == Kind.CHECK ? LookupRows.getRecordSlot(row) : RowKeys.getSlot(row);
  }
}
