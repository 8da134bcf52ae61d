package io.rejoindb.records;

import static java.util.Objects.requireNonNull;

import io.rejoindb.config.GroupSettings;
import io.rejoindb.config.SlotMove;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.port.ProposalCallback;
import io.rejoindb.consensus.port.ServingSession;
import io.rejoindb.platform.concurrent.PooledExecutor;
import io.rejoindb.platform.concurrent.TaskLoop;
import io.rejoindb.records.execution.RequestService;
import io.rejoindb.records.execution.session.ServingPort;
import io.rejoindb.records.execution.session.Workers;
import io.rejoindb.records.index.IndexVerifier;
import io.rejoindb.records.keyspace.KeyspaceUsage;
import io.rejoindb.records.keyspace.SlotRows;
import io.rejoindb.records.keyspace.SlotSizes;
import io.rejoindb.records.moves.MovePort;
import io.rejoindb.records.moves.SlotMover;
import io.rejoindb.storage.state.StateStore;
import io.rejoindb.store.RowFamily;
import io.rejoindb.store.RowReader;
import io.rejoindb.store.StoreException;
import io.rejoindb.store.StoreLease;
import io.rejoindb.store.entry.EntryPayload;
import io.rejoindb.store.rocks.DigestStatus;
import io.rejoindb.store.rocks.RocksStateStore;
import io.rejoindb.store.rocks.RocksStoreFactory;
import io.rejoindb.store.rocks.StoreListener;
import io.rejoindb.store.state.GroupState;
import io.rejoindb.store.state.RowView;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The record store of one replica, and the host of its {@link RequestService} on RocksDB and real
 * threads. Thread-safe.
 *
 * <p>The volume opens the store through {@link #getStoreFactory} and applies committed entries to
 * it. Between {@link #startServing} and {@link #stopServing}, requests are executed.
 */
public final class RecordService {

  private final ServingPort port;
  private final RequestService requests;
  private final RocksStoreFactory storeFactory;
  private final @Nullable LayoutValidator layoutValidator;
  private final RecordOptions options;
  private final GroupSettings configuredSettings;
  private final Workers workers = new WorkerThreads();
  private volatile @Nullable RocksStateStore store;
  private CompletableFuture<SlotSizes> slotSizes =
      CompletableFuture.completedFuture(SlotSizes.EMPTY);
  private volatile @Nullable SlotMover mover;

  /** Creates a service that belongs to no cluster. An empty store starts in the latest format. */
  public RecordService(
      RecordOptions options,
      ServingPort port,
      TaskLoop coreLoop,
      Consumer<Throwable> failureHandler) {
    this(options, null, port, coreLoop, failureHandler);
  }

  /**
   * Creates a service. That starts no thread.
   *
   * @param configuredSettings if the applied state contradicts their layout, opening the store or
   *     applying an entry throws a {@link io.rejoindb.config.ConfigException}
   * @param coreLoop runs the write executor for as long as that takes little of its time
   * @param failureHandler is told, on any thread, that a request could not be executed, after which
   *     the replica must stop serving. It gets a {@link
   *     io.rejoindb.platform.disk.CorruptDataException} for a failed checksum, another {@link
   *     IOException} for a failed disk, and anything else for a bug.
   */
  public RecordService(
      RecordOptions options,
      @Nullable GroupSettings configuredSettings,
      ServingPort port,
      TaskLoop coreLoop,
      Consumer<Throwable> failureHandler) {

    this.options = options;
    this.configuredSettings =
        configuredSettings != null
            ? configuredSettings
            : GroupSettings.createStandalone(options.tokenPolicy().window());
    this.port = port;
    TaskLoop writerLoop = new OffloadingLoop(coreLoop, new PooledExecutor("write-executor", 1));
    requests =
        new RequestService(
            options.toServingOptions(options.clock(), this.configuredSettings),
            port,
            writerLoop,
            workers,
            failureHandler);
    layoutValidator = configuredSettings == null ? null : new LayoutValidator(configuredSettings);
    storeFactory =
        new RocksStoreFactory(
            options.memory(),
            configuredSettings == null ? GroupFormat.LATEST : GroupFormat.INITIAL,
            new StoreObserver());
  }

  /** Returns the factory for this replica's own volume. */
  public StateStore.Factory getStoreFactory() {
    return storeFactory;
  }

  /** Starts to execute requests under {@code session}. The store must be open. */
  public void startServing(ServingSession session) {
    requests.startServing(session, requireNonNull(store, "the store is not open"));
  }

  /** Ends the serving session, if there is one. Does not wait. Closing the store does this too. */
  public void stopServing() {
    requests.stopServing();
  }

  public RequestService getRequestService() {
    return requests;
  }

  /** Creates this replica's one {@link SlotMover}, before it first serves. */
  public SlotMover createMover(GroupId group, MovePort movePort) {
    SlotMover created =
        new SlotMover(
            requests,
            group,
            requireNonNull(layoutValidator).getEffectiveSettings().ownedSlots(),
            movePort);
    mover = created;
    return created;
  }

  public @Nullable SlotMover findMover() {
    return mover;
  }

  /** Returns {@link SlotMover#hasCurrentOwnership} for the serving session, or else false. */
  public boolean hasCurrentOwnership() {
    SlotMover current = mover;
    ServingSession session = requests.findSession();
    return current != null && session != null && current.hasCurrentOwnership(session);
  }

  /** Returns roughly the space that {@code slots} take. The caller holds a snapshot. */
  public long estimateBytes(SlotSet slots) {
    RocksStateStore current = requireNonNull(store);
    // Tokens are not ordered by slot, and one slot can have them all.
    return SlotRows.listRanges(slots).stream().mapToLong(current::estimateRangeBytes).sum()
        + current.estimateBlobBytes(key -> SlotRows.isRowOf(slots, key))
        + current.estimateRangeBytes(RowFamily.TOKEN.getRange());
  }

  /**
   * Appends an entry at which every replica keeps its state for {@link #findDigest}.
   *
   * @return the entry's index; empty if this replica does not lead or lost leadership
   */
  public CompletableFuture<Optional<LogIndex>> proposeDigestMarker() {
    CompletableFuture<Optional<LogIndex>> result = new CompletableFuture<>();
    ServingSession session = requests.findSession();
    if (session == null) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    port.propose(
        session,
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

  /** Returns the applied ownership; the configured one until a store has opened. Never blocks. */
  public SlotOwnership getOwnership() {
    return requireNonNull(layoutValidator).getOwnership();
  }

  /**
   * Runs {@code listener} after each change of {@link #getOwnership}, on a thread that it must not
   * block.
   */
  public void addOwnershipListener(Consumer<SlotOwnership> listener) {
    requireNonNull(layoutValidator).addOwnershipListener(listener);
  }

  /** See {@link RocksStateStore#estimateCompactionBytes}. Returns 0 without a store. May block. */
  public long estimateCompactionBytes() {
    RocksStateStore current = store;
    try (StoreLease lease = current == null ? null : current.tryLease()) {
      return current == null || lease == null ? 0 : current.estimateCompactionBytes();
    } catch (IOException failure) {
      throw new StoreException(failure);
    }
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
    GroupSettings settings = requireNonNull(layoutValidator).getEffectiveSettings();
    requests.requestGroupState(
        new GroupState(format, settings.withTokenWindowMillis(tokenWindowMillis)));
  }

  /**
   * Returns the usage of the applied state, or nothing if it cannot be read in a second. Never
   * blocks.
   */
  public CompletableFuture<Optional<KeyspaceUsage>> fetchUsage() {
    RocksStateStore current = store;
    if (current == null) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    return CompletableFuture.supplyAsync(
            () -> readUsage(current.tryOpenResidentRows()), Runnable::run)
        .exceptionallyAsync(
            _ -> readUsage(current.tryOpenSnapshot()),
            task -> workers.executeTask(Workers.Pool.SHORT_READS, task))
        .orTimeout(1, TimeUnit.SECONDS)
        .exceptionally(_ -> Optional.empty());
  }

  private Optional<KeyspaceUsage> readUsage(@Nullable RowView view) {
    try (view) {
      return Optional.ofNullable(view)
          .map(rows -> KeyspaceUsage.readUsage(rows, options.tokenPolicy()));
    }
  }

  /** Measures the applied state on a worker. Concurrent calls share one measurement. */
  public synchronized CompletableFuture<SlotSizes> fetchSlotSizes() {
    if (slotSizes.isDone()) {
      slotSizes =
          CompletableFuture.supplyAsync(
              this::measureSlotSizes, task -> workers.executeTask(Workers.Pool.LONG_READS, task));
    }
    return slotSizes;
  }

  private SlotSizes measureSlotSizes() {
    RocksStateStore current = store;
    SlotOwnership ownership = getOwnership();
    SlotSet slots =
        ownership.moves().stream()
            .map(SlotMove::slots)
            .reduce(ownership.getOwnedSlots(), SlotSet::union);
    try (RowView rows = current == null ? null : current.tryOpenSnapshot()) {
      return current == null || rows == null
          ? SlotSizes.EMPTY
          : SlotSizes.measureSlots(
              rows,
              slots,
              current::estimateRangeBytes,
              current.estimateBlobBytes(key -> SlotRows.isRowOf(slots, key)),
              SlotSizes.SAMPLE_BYTES);
    }
  }

  /** Returns the digest at a marker. The first call starts to compute it, so poll. Never blocks. */
  public DigestStatus findDigest(LogIndex markerIndex) {
    RocksStateStore current = store;
    return current == null ? new DigestStatus.Unavailable() : current.findDigest(markerIndex);
  }

  private final class StoreObserver implements StoreListener {
    @Override
    public void validateRows(RowReader rows, boolean isGroupStateNew) {
      if (layoutValidator != null) {
        layoutValidator.validateRows(rows, isGroupStateNew);
      }
    }

    /** A coordinator whose store lacks a removal may count the removed group as an observer. */
    @Override
    public boolean needsFlushAfterGroupUpdate() {
      return layoutValidator != null && layoutValidator.hasNewRemoval();
    }

    @Override
    public void onOpened(RocksStateStore opened) {
      requests.getMessageLog().startAt(opened.getAppliedIndex().value(), opened.getLatestRows());
      store = opened;
    }

    @Override
    public void onEntriesWritten(List<LogEntry> entries) {
      requests.getMessageLog().addEntries(entries);
    }

    @Override
    public void onApplied() {
      requests.onApplied();
    }

    @Override
    public @Nullable String findInconsistency(RowReader rows) {
      return IndexVerifier.findDifference(rows);
    }

    @Override
    public void onClosing() {
      stopServing();
    }

    @Override
    public void onFailure(RuntimeException failure) {
      requests.reportFailure(failure);
    }
  }
}
