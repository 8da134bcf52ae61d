package io.rejoindb.records.execution;

import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.port.ProposalCallback;
import io.rejoindb.consensus.port.ReadCallback;
import io.rejoindb.consensus.port.ServingSession;
import io.rejoindb.platform.concurrent.TaskLoop;
import io.rejoindb.records.execution.session.ServingOptions;
import io.rejoindb.records.execution.session.ServingPort;
import io.rejoindb.records.execution.session.SessionContext;
import io.rejoindb.records.execution.session.Workers;
import io.rejoindb.store.state.RowStore;
import java.io.IOException;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A second request path, in which a standby executes mirrored requests against its own store. It
 * has no reference to a core and only reads the store, so its entries can go nowhere. Thread-safe.
 */
public final class ShadowService {

  private static final History HISTORY = History.createInitial(new HistoryId(new UUID(0, 0)));

  private final RequestService requests;
  private final Supplier<@Nullable RowStore> storeSupplier;
  private final AtomicLong sessionCount = new AtomicLong();

  /**
   * Creates a service without a session.
   *
   * @param storeFailureHandler gets failures of the disk or of a checksum. Any other failure only
   *     ends the session: the leader's entries change the rows under the shadow's writer state.
   */
  public ShadowService(
      ServingOptions options,
      Supplier<@Nullable RowStore> storeSupplier,
      TaskLoop loop,
      Workers workers,
      Consumer<Throwable> storeFailureHandler) {
    this.storeSupplier = storeSupplier;
    Consumer<Throwable> failureHandler =
        failure -> {
          if (failure instanceof IOException) {
            storeFailureHandler.accept(failure);
          }
        };
    requests = new RequestService(options, new DiscardingPort(loop), loop, workers, failureHandler);
  }

  public RequestService getRequestService() {
    return requests;
  }

  /** Starts a session with new writer state, if there is a store. Its cache keeps its rows. */
  public void renewSession() {
    RowStore store = storeSupplier.get();
    if (store != null) {
      requests.startServing(
          new ServingSession(
              sessionCount.incrementAndGet(), HISTORY, SessionContext.SHADOW_TERM, LogIndex.ZERO),
          store);
    }
  }

  public void stopSession() {
    requests.stopServing();
  }

  /** Reports every entry as committed at an index that any store has applied. */
  private record DiscardingPort(TaskLoop loop) implements ServingPort {
    @Override
    public void propose(ServingSession session, byte[] payload, ProposalCallback callback) {
      loop.execute(() -> callback.onCommitted(LogPosition.ZERO));
    }

    @Override
    public void confirmRead(ServingSession session, ReadCallback callback) {
      loop.execute(() -> callback.onConfirmed(LogIndex.ZERO));
    }
  }
}
