package io.rejoindb.records.serving;

import io.rejoindb.records.feed.BatchBuilder;
import io.rejoindb.records.store.RowStore;
import io.rejoindb.records.store.RowView;
import org.jspecify.annotations.Nullable;

/** Prototype: the snapshot from which lagging consumers copy. It has no idle timeout yet. */
final class HeldCopySnapshot {
  private @Nullable RowView snapshot;

  synchronized void holdIfAbsent(RowStore store) {
    if (snapshot == null) {
      snapshot = store.tryOpenSnapshot();
    }
  }

  /** Reads the next page of {@code batch}, or releases a snapshot that it has passed. */
  synchronized void readPage(BatchBuilder batch) {
    if (snapshot == null) {
      return;
    }
    if (batch.isCopying() && snapshot.getAppliedIndex().isAtLeast(batch.getLastIndex())) {
      batch.readPage(snapshot);
    } else {
      release();
    }
  }

  synchronized void release() {
    if (snapshot != null) {
      snapshot.close();
      snapshot = null;
    }
  }
}
