package io.rejoindb.records.moves;

import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.records.keyspace.SlotRows;
import io.rejoindb.store.RowKey;

/**
 * How far a copy has come: the target's rows below {@code nextKey} have every change of the
 * source's log up to {@code logPosition}, and it has no other rows. A row may be newer than that
 * position.
 */
public record CopyPosition(HistoryId history, LogPosition logPosition, RowKey nextKey) {
  /** Returns whether every row has been copied once, so that only changes remain. */
  boolean isScanComplete() {
    return nextKey.equals(SlotRows.END_KEY);
  }
}
