package io.rejoindb.records.execution.session;

import io.rejoindb.consensus.port.ServingSession;
import io.rejoindb.platform.concurrent.TaskLoop;
import io.rejoindb.records.keyspace.OwnershipCache;
import io.rejoindb.store.RowReader;
import io.rejoindb.store.state.RowStore;
import io.rejoindb.store.state.RowView;
import java.util.function.Consumer;

/** What the parts of one serving session get from their host. Any thread may use it. */
public record SessionContext(
    ServingSession session,
    ServingOptions options,
    ServingPort port,
    RowStore store,
    ApplySignal applySignal,
    OwnershipCache ownershipCache,
    CommittedState committed,
    WaitQueues waitQueues,
    TaskLoop writerLoop,
    Workers workers,
    Consumer<Throwable> failureHandler) {
  /**
   * Runs {@code action} on a snapshot, on a worker. Returns false if the store is closed or failed.
   */
  public boolean tryReadSnapshot(Consumer<RowReader> action) {
    try (RowView snapshot = store.tryOpenSnapshot()) {
      if (snapshot != null) {
        action.accept(snapshot);
      }
      return snapshot != null;
    } catch (RuntimeException | Error failure) {
      failureHandler.accept(failure);
      return false;
    }
  }
}
