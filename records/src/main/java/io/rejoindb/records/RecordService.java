package io.rejoindb.records;

import static java.util.Objects.requireNonNull;

import io.rejoindb.config.GroupSettings;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.port.ProposalCallback;
import io.rejoindb.consensus.port.ReadCallback;
import io.rejoindb.consensus.port.ServingSession;
import io.rejoindb.records.keyspace.ReadTime;
import io.rejoindb.records.store.DigestStatus;
import io.rejoindb.records.store.EntryPayload;
import io.rejoindb.records.store.GroupState;
import io.rejoindb.records.store.RocksStateStore;
import io.rejoindb.records.store.RocksStoreFactory;
import io.rejoindb.records.store.RowReader;
import io.rejoindb.records.store.SnapshotPin;
import io.rejoindb.records.store.StoreException;
import io.rejoindb.records.store.StoreLease;
import io.rejoindb.records.store.StoreListener;
import io.rejoindb.storage.StateStore;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The record store of one replica, and the commands on it. Thread-safe.
 *
 * <p>The volume opens the store through {@link #getStoreFactory} and applies committed entries to
 * it. Between {@link #startServing} and {@link #stopServing}, pipelines execute requests.
 */
public final class RecordService {
  private final RecordOptions options;
  private final ServingPort port;
  private final Consumer<Throwable> failureHandler;
  private final ReadWorkers readWorkers = new ReadWorkers();
  private final RocksStoreFactory storeFactory;
  private final @Nullable LayoutValidator layoutValidator;
  private volatile @Nullable RocksStateStore store;
  private volatile @Nullable ActiveSession activeSession;

  /** Creates a service that belongs to no cluster. An empty store starts in the latest format. */
  public RecordService(
      RecordOptions options, ServingPort port, Consumer<Throwable> failureHandler) {
    this(options, null, port, failureHandler);
  }

  /**
   * Creates a service. That starts no thread.
   *
   * @param configuredSettings if the applied state contradicts their layout, opening the store or
   *     applying an entry throws a {@link io.rejoindb.config.ConfigException}
   * @param failureHandler is told, on any thread, that a request could not be executed, after which
   *     the replica must stop serving. It gets a {@link
   *     io.rejoindb.storage.disk.CorruptDataException} for a failed checksum, another {@link
   *     IOException} for a failed disk, and anything else for a bug.
   */
  public RecordService(
      RecordOptions options,
      @Nullable GroupSettings configuredSettings,
      ServingPort port,
      Consumer<Throwable> failureHandler) {
    this.options = options;
    this.port = port;
    this.failureHandler = failureHandler;
    layoutValidator = configuredSettings == null ? null : new LayoutValidator(configuredSettings);
    storeFactory =
        new RocksStoreFactory(
            options.blockCacheBytes(),
            options.maxRowCacheBytes(),
            configuredSettings == null ? GroupFormat.LATEST : GroupFormat.INITIAL,
            new StoreObserver());
  }

  /** Returns the factory for this replica's own volume. */
  public StateStore.Factory getStoreFactory() {
    return storeFactory;
  }

  /** Opens an empty store that has no files, for a service that has no volume. */
  public StateStore openStoreInMemory() throws IOException {
    return storeFactory.openInMemory();
  }

  /** Starts to execute requests under {@code session}. The store must be open. */
  public synchronized void startServing(ServingSession session) {
    stopServing();
    RocksStateStore current = requireNonNull(store, "the store is not open");
    current.setCacheEnabled(true);
    WriteExecutor executor =
        new WriteExecutor(session, port, current, readWorkers, options, this::reportFailure);
    activeSession =
        new ActiveSession(
            session,
            current,
            executor,
            new ReadBarrier(session, port, current),
            Prefetcher.createForSlowReads(current, readWorkers));
    executor.start();
  }

  /** Ends the serving session, if there is one. Does not wait. Closing the store does this too. */
  public synchronized void stopServing() {
    ActiveSession ended = activeSession;
    if (ended != null) {
      activeSession = null;
      ended.executor().stop();
      ended.barrier().close();
      ended.store().setCacheEnabled(false);
    }
  }

  /** Opens the pipeline of a connection whose only thread is {@code connectionExecutor}. */
  public RecordPipeline openPipeline(
      Executor connectionExecutor, RecordPipeline.Listener listener) {
    return new RecordPipeline(this, connectionExecutor, listener);
  }

  /**
   * Runs {@code encoding}, which reads a slice of the streamed reply of {@code request}, on a
   * thread that may wait for the disk. The result is false if the reply cannot be continued,
   * because the store has closed or failed. The request must not be released before that result.
   */
  public CompletableFuture<Boolean> encodeSlice(Request request, Runnable encoding) {
    SnapshotPin pin = requireNonNull(request.findPin(), "the reply is not streamed");
    return CompletableFuture.supplyAsync(
        () -> tryEncodeSlice(pin, encoding), readWorkers::executeSlice);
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

  /** Confirms leadership and the commit index, for a caller that reads no record. */
  public void confirmRead(ServingSession session, ReadCallback callback) {
    port.confirmRead(session, callback);
  }

  /**
   * Appends an entry at which every replica keeps its state for {@link #findDigest}.
   *
   * @return the entry's index; empty if this replica does not lead or lost leadership
   */
  public CompletableFuture<Optional<LogIndex>> proposeDigestMarker() {
    CompletableFuture<Optional<LogIndex>> result = new CompletableFuture<>();
    ActiveSession current = activeSession;
    if (current == null) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    port.propose(
        current.session(),
        EntryPayload.encodeDigestMarker(),
        new ProposalCallback() {
          @Override
          public void onCommitted(LogPosition position) {
            result.complete(Optional.of(position.index()));
          }

          @Override
          public void onNotApplied() {
            result.complete(Optional.empty());
          }

          @Override
          public void onOutcomeUnknown() {
            result.complete(Optional.empty());
          }
        });
    return result;
  }

  /** Returns the applied format and settings, or null if no store has opened. Never blocks. */
  public @Nullable GroupState findGroupState() {
    RocksStateStore current = store;
    return current == null || layoutValidator == null
        ? null
        : new GroupState(current.getFormat(), layoutValidator.findReplicatedSettings());
  }

  /**
   * Proposes an entry that raises the group's format and sets its token window, if this replica
   * leads. The first one also records the configured layout. {@link #findGroupState} shows the
   * result.
   */
  public void requestGroupUpdate(GroupFormat format, long tokenWindowMillis) {
    ActiveSession current = activeSession;
    if (current != null) {
      GroupSettings settings = requireNonNull(layoutValidator).getEffectiveSettings();
      current
          .executor()
          .requestGroupState(
              new GroupState(format, settings.withTokenWindowMillis(tokenWindowMillis)));
    }
  }

  /** Returns the digest at a marker. The first call starts to compute it, so poll. Never blocks. */
  public DigestStatus findDigest(LogIndex markerIndex) {
    RocksStateStore current = store;
    return current == null ? new DigestStatus.Unavailable() : current.findDigest(markerIndex);
  }

  @Nullable ActiveSession getActiveSession() {
    return activeSession;
  }

  ReadWorkers getReadWorkers() {
    return readWorkers;
  }

  ReadTime createReadTime() {
    return new ReadTime(options.clock());
  }

  void reportFailure(Throwable failure) {
    stopServing();
    failureHandler.accept(
        failure instanceof StoreException wrapper ? requireNonNull(wrapper.getCause()) : failure);
  }

  private final class StoreObserver implements StoreListener {
    @Override
    public void validateRows(RowReader rows, boolean isGroupStateNew) {
      if (layoutValidator != null) {
        layoutValidator.validateRows(rows, isGroupStateNew);
      }
    }

    @Override
    public void onOpened(RocksStateStore opened) {
      store = opened;
    }

    @Override
    public void onApplied() {
      ActiveSession current = activeSession;
      if (current != null) {
        current.barrier().releaseReads();
        current.executor().onProgress();
      }
    }

    @Override
    public void onClosing() {
      stopServing();
    }

    @Override
    public void onFailure(RuntimeException failure) {
      reportFailure(failure);
    }
  }
}
