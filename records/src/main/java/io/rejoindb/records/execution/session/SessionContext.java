package io.rejoindb.records.execution.session;

import io.rejoindb.consensus.model.Term;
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
  /** The term of a session whose entries are discarded. No leader has it. */
  public static final Term SHADOW_TERM = new Term(0);

  /**
   * Returns whether the session's entries are discarded, so that waiting for an effect never ends.
   */
  public boolean isShadow() {
    return session.term().equals(SHADOW_TERM);
  }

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
