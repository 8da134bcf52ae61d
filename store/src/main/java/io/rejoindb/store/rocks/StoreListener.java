package io.rejoindb.store.rocks;

import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.store.RowReader;
import io.rejoindb.store.state.GroupState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Observes the stores that a {@link RocksStoreFactory} opens. */
public interface StoreListener {
  /**
   * Called with the rows of a store before it opens, and before its applied index advances. An
   * exception prevents that.
   *
   * @param isGroupStateNew whether the {@link GroupState} may differ from that of the last call
   */
  default void validateRows(RowReader rows, boolean isGroupStateNew) {}

  /** Returns whether the next start should find the rows of the last {@link #validateRows}. */
  default boolean needsFlushAfterGroupUpdate() {
    return false;
  }

  void onOpened(RocksStateStore store);

  /** The store has applied {@code entries}, and is about to advance its applied index. */
  default void onEntriesWritten(List<LogEntry> entries) {}

  /** The applied index has advanced. Called on the apply thread. */
  void onApplied();

  /** Describes derived rows that contradict their source in the state of a digest, if any do. */
  default @Nullable String findInconsistency(RowReader rows) {
    return null;
  }

  /** The store is about to wait for its leases, and then to close. */
  void onClosing();

  /** Computing a digest failed. */
  void onFailure(RuntimeException failure);
}
