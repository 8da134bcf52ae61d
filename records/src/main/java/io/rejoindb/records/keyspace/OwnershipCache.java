package io.rejoindb.records.keyspace;

import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.SlotSet;
import io.rejoindb.store.RowReader;
import io.rejoindb.store.state.OwnershipRows;
import org.jspecify.annotations.Nullable;

/**
 * Spares the readers of one store's snapshots from decoding an unchanged ownership. Thread-safe.
 */
public final class OwnershipCache {
  private volatile @Nullable SlotOwnership latest;

  /** Returns the ownership in {@code rows}, which must be a committed state. */
  SlotOwnership readOwnership(RowReader rows) {
    long revision = OwnershipRows.readRevision(rows);
    SlotOwnership ownership = latest;
    if (ownership == null || ownership.revision() != revision) {
      ownership = OwnershipRows.readOwnership(rows, SlotSet.ALL.ranges());
      latest = ownership;
    }
    return ownership;
  }
}
