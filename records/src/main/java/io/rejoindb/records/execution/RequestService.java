package io.rejoindb.records.execution;

import static java.util.Objects.requireNonNull;

import io.rejoindb.config.SlotAssignment;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.port.ReadCallback;
import io.rejoindb.consensus.port.ServingSession;
import io.rejoindb.platform.concurrent.TaskLoop;
import io.rejoindb.records.channel.MessageLog;
import io.rejoindb.records.execution.session.ApplySignal;
import io.rejoindb.records.execution.session.CommittedState;
import io.rejoindb.records.execution.session.ServingOptions;
import io.rejoindb.records.execution.session.ServingPort;
import io.rejoindb.records.execution.session.SessionContext;
import io.rejoindb.records.execution.session.WaitQueues;
import io.rejoindb.records.execution.session.Workers;
import io.rejoindb.records.execution.write.WriterHandle;
import io.rejoindb.records.index.build.IndexBuilder;
import io.rejoindb.records.keyspace.OwnershipCache;
import io.rejoindb.records.keyspace.Timeline;
import io.rejoindb.records.request.Request;
import io.rejoindb.records.routing.RequestRouter;
import io.rejoindb.store.SnapshotPin;
import io.rejoindb.store.StoreException;
import io.rejoindb.store.StoreLease;
import io.rejoindb.store.state.GroupState;
import io.rejoindb.store.state.RowStore;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The request path of one replica. Between {@link #startServing} and {@link #stopServing} it
 * executes the requests of {@link RequestRouter}s. Any thread may call it. If one thread runs all
 * its loops and workers, it is deterministic.
 */
public final class RequestService {
  private final ServingOptions options;
  private final ServingPort port;
  private final TaskLoop writerLoop;
  private final Workers workers;
  private final MessageLog messageLog;
  private final Consumer<Throwable> failureHandler;
  private final WaitQueues waitQueues = new WaitQueues();
  private volatile @Nullable ActiveSession activeSession;
  private volatile @Nullable CommittedState endedState;
  private @Nullable RollbackRecorder rollbackRecorder;
  private Consumer<WriterHandle> writerListener = _ -> {};

  /**
   * Creates a service that does not serve yet.
   *
   * @param writerLoop runs the write executor
   * @param failureHandler is told, on any thread, that a request could not be executed. The session
   *     has ended by then.
   */
  public RequestService(
      ServingOptions options,
      ServingPort port,
      TaskLoop writerLoop,
      Workers workers,
      Consumer<Throwable> failureHandler) {
    this.options = options;
    this.port = port;
    this.writerLoop = writerLoop;
    this.workers = workers;
    messageLog = new MessageLog(writerLoop::getNanos);
    this.failureHandler = failureHandler;
  }

  /** Makes later sessions call {@code listener} on the writer's loop, before their first entry. */
  public synchronized void setWriterListener(Consumer<WriterHandle> listener) {
    writerListener = listener;
  }

  /** Starts to execute requests under {@code session}. */
  public synchronized void startServing(ServingSession session, RowStore store) {
    store.retainCache();
    stopServing();
    ApplySignal applySignal = new ApplySignal(store);
    Consumer<Throwable> onFailure =
        failure -> {
          // Work that outlives its session may find the next leader's rows under its own changes.
          if (!applySignal.isClosed()
              || failure instanceof StoreException
              || failure instanceof Error) {
            reportFailure(failure);
          }
        };
    CommittedState committed = new CommittedState(session);
    rollbackRecorder = new RollbackRecorder(committed);
    ActiveSession started =
        new ActiveSession(
            new SessionContext(
                session,
                options,
                port,
                store,
                applySignal,
                new OwnershipCache(),
                committed,
                waitQueues,
                writerLoop,
                workers,
                onFailure),
            writerListener.andThen(IndexBuilder::start).andThen(rollbackRecorder::start));
    waitQueues.releaseAllWaiters();
    activeSession = started;
    started.executor.start();
  }

  /** Ends the serving session, if there is one. Does not wait. */
  public synchronized void stopServing() {
    ActiveSession ended = activeSession;
    if (ended != null) {
      if (ended.context.committed().findTimeline() != null || endedState == null) {
        endedState = ended.context.committed();
      }
      activeSession = null;
      rollbackRecorder = null;
      waitQueues.releaseAllWaiters();
      ended.executor.stop();
      messageLog.wakeReaders();
      ended.context.applySignal().close();
      ended.context.store().releaseCache();
    }
  }

  /** Must be called whenever the store's applied index has advanced. */
  public void onApplied() {
    ActiveSession current = activeSession;
    if (current != null) {
      current.context.applySignal().notifySubscribers();
    }
  }

  public @Nullable ServingSession findSession() {
    ActiveSession current = activeSession;
    return current == null ? null : current.context.session();
  }

  /** Returns the error of the stored proof of a rollback, or null unless this replica serves. */
  public @Nullable String findRollbackError() {
    ActiveSession current = activeSession;
    return current == null ? null : current.context.committed().findRollbackError();
  }

  /** Returns a timeline with every acknowledged write, or null unless this replica serves. */
  public @Nullable Timeline findTimeline() {
    ActiveSession current = activeSession;
    return current == null ? null : current.context.committed().findTimeline();
  }

  /** Returns a timeline with every write that this process has acknowledged in that history. */
  public @Nullable Timeline findLatestTimeline(HistoryId historyId) {
    Timeline current = findTimeline();
    if (current != null) {
      return current;
    }
    CommittedState ended = endedState;
    return ended != null && ended.getHistory().id().equals(historyId) ? ended.findTimeline() : null;
  }

  /** Returns the state of the running session, or else of an earlier one, or null. */
  public @Nullable CommittedState findLatestCommittedState() {
    ActiveSession current = activeSession;
    return current == null ? endedState : current.context.committed();
  }

  /** Returns the committed and confirmed ranges, or none unless this replica serves. */
  public List<SlotAssignment> listServedRanges() {
    ActiveSession current = activeSession;
    return current == null
        ? List.of()
        : CommittedState.listServedRanges(current.context.committed().findOwnership());
  }

  /**
   * Passes the committed ownership to {@code onConfirmed}, on the core's thread, once a quorum has
   * confirmed the session. Nothing is passed unless this replica serves.
   */
  public void readOwnership(Consumer<SlotOwnership> onConfirmed) {
    ActiveSession current = activeSession;
    if (current == null) {
      return;
    }
    port.confirmRead(
        current.context.session(),
        new ReadCallback() {
          @Override
          public void onConfirmed(LogIndex readIndex) {
            Optional.ofNullable(current.context.committed().findOwnership()).ifPresent(onConfirmed);
          }

          @Override
          public void onRejected() {}
        });
  }

  /** Returns null unless this replica serves. */
  public synchronized @Nullable RollbackRecorder findRollbackRecorder() {
    return rollbackRecorder;
  }

  /** Makes the next entry change the group's format and settings, if this replica serves. */
  public void requestGroupState(GroupState state) {
    ActiveSession current = activeSession;
    if (current != null) {
      current.executor.requestGroupState(state);
    }
  }

  /**
   * Runs {@code encoding}, which reads a slice of the streamed reply of {@code request}, on a
   * worker. The result is false if the reply cannot be continued, because the store has closed or
   * failed. The request must not be released before that result.
   */
  public CompletableFuture<Boolean> encodeSlice(Request request, Runnable encoding) {
    SnapshotPin pin = requireNonNull(request.findPin(), "the reply is not streamed");
    return CompletableFuture.supplyAsync(
        () -> tryEncodeSlice(pin, encoding),
        task -> workers.executeTask(Workers.Pool.REPLY_SLICES, task));
  }

  public WaitQueues getWaitQueues() {
    return waitQueues;
  }

  public MessageLog getMessageLog() {
    return messageLog;
  }

  public ServingPort getPort() {
    return port;
  }

  public @Nullable ActiveSession getActiveSession() {
    return activeSession;
  }

  /** Ends the session, and passes {@code failure} to the failure handler. */
  public void reportFailure(Throwable failure) {
    stopServing();
    failureHandler.accept(
        failure instanceof StoreException wrapper ? requireNonNull(wrapper.getCause()) : failure);
  }

  private boolean tryEncodeSlice(SnapshotPin pin, Runnable encoding) {
    try (StoreLease lease = pin.tryLease()) {
      if (lease != null) {
        encoding.run();
      }
      return lease != null;
    } catch (RuntimeException | Error failure) {
      reportFailure(failure);
      return false;
    }
  }
}
