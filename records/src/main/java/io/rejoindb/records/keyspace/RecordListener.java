package io.rejoindb.records.keyspace;

import io.rejoindb.records.row.StoredRecord;
import io.rejoindb.store.RowKey;
import org.jspecify.annotations.Nullable;

/**
 * The write hook: it sees every change of a record, within the request that makes it.
 *
 * <p>A request may be rolled back, may run several times, and may run on a worker in a fork or a
 * dry run. So a listener keeps no state of its own: it writes rows through the keyspace that it is
 * given, and those commit with the change or not at all. Collections have a reader for each state,
 * and a change to one of their elements is a change of their record.
 */
public interface RecordListener {
  /** Why a record changes. */
  enum Cause {
    COMMAND,
    EXPIRY,
    /**
     * It enters or leaves with its slot. Its elements and chunks move apart from it, so do not read
     * them.
     */
    SLOT_MOVE
  }

  /**
   * One change, which is valid only during the call.
   *
   * @param oldRecord null if the key had no record
   * @param newRecord null if the record is deleted
   * @param oldState has the elements and chunks of {@code oldRecord}
   */
  record RecordChange(
      Cause cause,
      @Nullable StoredRecord oldRecord,
      @Nullable StoredRecord newRecord,
      KeyspaceReader oldState) {}

  /** {@link #onChange} is called only for records that at least one listener observes. */
  default boolean observesKey(KeyspaceWriter keyspace, RowKey recordKey) {
    return true;
  }

  /** {@code keyspace} has the change, and so the elements and chunks of the new record. */
  void onChange(KeyspaceWriter keyspace, RecordChange change);

  /** All records have been deleted, without a change for each. */
  void onFlush(KeyspaceWriter keyspace);
}
