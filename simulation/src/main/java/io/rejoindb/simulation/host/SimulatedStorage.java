package io.rejoindb.simulation.host;

import static java.util.Objects.requireNonNull;

import io.rejoindb.consensus.model.DurableState;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.LogSummary;
import io.rejoindb.consensus.model.MembershipEntry;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.model.VolumeUse;
import io.rejoindb.consensus.port.FetchResult;
import io.rejoindb.consensus.port.ReplicaStorage;
import io.rejoindb.platform.disk.DiskFullException;
import io.rejoindb.records.channel.MessageLog;
import io.rejoindb.storage.Volume;
import io.rejoindb.storage.image.ImageUnavailableException;
import io.rejoindb.store.memory.MemoryRowStore;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs a core's storage requests on the production volume, after simulated disk latencies. */
public final class SimulatedStorage implements ReplicaStorage {
  private final Cluster cluster;
  private final CoreHost core;
  private final VolumeAccess access;
  private final RequestQueue writes;
  private final RequestQueue applies;

  /** Reads, maintenance and the staging of images. */
  private final RequestQueue background;

  private @Nullable ImageTransfer transfer;
  private DurableState durableState;
  private @Nullable History history;
  private LogIndex durableIndex;
  private LogPosition base;
  private boolean installing;
  private boolean verifying;
  private long blockedReadStartTime = Long.MAX_VALUE;

  SimulatedStorage(Cluster cluster, CoreHost core, VolumeAccess access) {
    this.cluster = cluster;
    this.core = core;
    this.access = access;
    this.writes = new RequestQueue(cluster, core, core.getProcess()::getSyncDelay);
    this.applies = new RequestQueue(cluster, core, core.getProcess()::getApplyDelay);
    this.background = new RequestQueue(cluster, core, () -> 0);
    this.durableState = access.getState();
    this.history = durableState.history();
    this.durableIndex = access.getLogSummary().lastIndex();
    this.base = access.getLogSummary().base();
  }

  public DurableState getDurableState() {
    return durableState;
  }

  /** Returns the history in the state that the core submitted last. */
  public @Nullable History getHistory() {
    return history;
  }

  public LogIndex getDurableIndex() {
    return durableIndex;
  }

  public boolean hasFoundCorruption() {
    return access.hasFoundCorruption();
  }

  /** Starts a request's read of the store, which never ends. */
  public void blockRead() {
    blockedReadStartTime = cluster.getEnvironment().loop().getTime();
  }

  @Override
  public long measureBlockedReadNanos() {
    return Math.max(0, cluster.getEnvironment().loop().getTime() - blockedReadStartTime);
  }

  public boolean isVerifying() {
    return verifying;
  }

  public boolean hasStore() {
    return access.getLogSummary().hasStore();
  }

  /** Flushes the store, as a full memtable does at any time. */
  public void flushStore() {
    if (access instanceof VolumeAccess.Data data) {
      applies.submit(() -> {
        if (hasStore()) {
          SimulatedStore store = data.stores().getCurrent();
          store.requestFlush();
          if (store.getFlushedIndex().isAfter(durableIndex)) {
            cluster.getEnvironment().counters().increment(RarePath.STORE_FLUSHED_AHEAD_OF_LOG);
          }
        }
      });
    }
  }

  /** Keeps the store from flushing, so that a restart takes it back to its last flush. */
  public void suspendFlushes() {
    if (access instanceof VolumeAccess.Data data) {
      data.stores().getCurrent().suspendFlushes();
    }
  }

  /** Returns false for a volume whose store was deleted before the process opened it. */
  public boolean hasOpenedStore() {
    return access instanceof VolumeAccess.Data data && data.stores().hasOpenedStore();
  }

  /** Makes the core's own store pass the entries from now on to {@code log}. */
  public void setMessageLog(MessageLog log) {
    ((VolumeAccess.Data) access).stores().getCurrent().setMessageLog(log);
  }

  /** Returns the rows of the core's own store. */
  public MemoryRowStore getRows() {
    return ((VolumeAccess.Data) access).stores().getCurrent().getRows();
  }

  /** Runs the apply thread's next request now, and returns whether there was one. */
  public boolean runPendingApply() {
    return !core.getProcess().isDiskHung() && applies.runFirst();
  }

  VolumeAccess getAccess() {
    return access;
  }

  boolean isInstalling() {
    return installing;
  }

  /** Runs the requests that are under way, for a process that is set to crash within them. */
  void runPendingRequests() {
    writes.runFirst();
    background.runFirst();
  }

  void reportOpened() {
    if (core.getIdentity().volumeUse() == VolumeUse.OWN) {
      cluster.notifyObservers(observer -> observer.onStateDurable(core, durableState));
      if (access instanceof VolumeAccess.Data) {
        reportStore(history);
        background.submit(this::runMaintenance);
      }
    }
  }

  @Override
  public void saveState(DurableState state, Runnable onDurable) {
    history = state.history();
    writes.submit(() -> {
      access.saveState(state);
      durableState = state;
      cluster.notifyObservers(observer -> observer.onStateDurable(core, state));
      if (state.witnessRecord() != null) {
        reportMemberships(List.of(state.witnessRecord().membership()));
      }
      core.deliver(_ -> onDurable.run());
    });
  }

  @Override
  public void appendEntries(List<LogEntry> entries, Runnable onDurable) {
    HistoryId historyId = getHistoryId();
    cluster.notifyObservers(observer -> observer.onEntriesAppended(core, historyId, entries));
    writes.submit(() -> {
      getVolume().appendEntries(entries);
      durableIndex = entries.getLast().index();
      reportMemberships(entries);
      if (getVolume().isMaintenanceDue() && background.isEmpty()) {
        background.submit(this::runMaintenance);
      }
      core.deliver(_ -> onDurable.run());
    });
  }

  @Override
  public void confirmOffer(Runnable onConfirmed) {
    writes.submit(() -> {
      access.checkUnchanged();
      core.deliver(_ -> onConfirmed.run());
    });
  }

  @Override
  public void setEntriesAside(LogIndex firstIndex, Runnable onDurable) {
    writes.submit(() -> {
      getVolume().setEntriesAside(firstIndex);
      core.deliver(_ -> onDurable.run());
    });
  }

  @Override
  public void readEntries(
      LogIndex firstIndex, LogIndex lastIndex, int maxByteCount, Consumer<List<LogEntry>> onRead) {
    int limit = cluster.getEnvironment().random().nextBoolean() ? maxByteCount : 1_024;
    background.submit(() -> {
      int byteCount = Math.min(limit, maxByteCount);
      List<LogEntry> entries =
          access instanceof VolumeAccess.Donor(var offer)
              ? offer.readEntries(firstIndex, lastIndex, byteCount)
              : getVolume().readEntries(firstIndex, lastIndex, byteCount);
      core.deliver(_ -> onRead.accept(entries));
    });
  }

  @Override
  public void applyEntries(List<LogEntry> entries, Runnable onApplied) {
    History appliedHistory = requireNonNull(history);
    cluster.notifyObservers(
        observer -> observer.onEntriesCommitted(core, appliedHistory.id(), entries));
    applies.submit(() -> {
      getVolume().applyEntries(entries);
      reportStore(appliedHistory);
      core.deliver(_ -> onApplied.run());
    });
  }

  @Override
  public boolean isApplyWaitingForSpace() {
    return applies.isRepeating();
  }

  @Override
  public void verifyFiles(boolean requiresStore, Consumer<Boolean> onFinished) {
    verifying = true;
    background.submit(() -> {
      boolean isComplete = tryVerifyFiles(requiresStore);
      background.submit(this::runMaintenance);
      core.deliver(_ -> {
        verifying = false;
        onFinished.accept(isComplete);
      });
    });
  }

  private boolean tryVerifyFiles(boolean requiresStore) throws IOException {
    try {
      getVolume().getVerifier().verifyForRecovery(requiresStore, () -> false);
      return true;
    } catch (DiskFullException | ImageUnavailableException _) {
      return false;
    }
  }

  @Override
  public GroupFormat getFormat() {
    return getVolume().getFormat();
  }

  @Override
  public void markCommitted(LogIndex commitIndex) {
    getVolume().getInstaller().markCommitted(commitIndex);
  }

  @Override
  public void retainLog(@Nullable LogIndex firstIndex) {
    if (access instanceof VolumeAccess.Data data) {
      data.volume().retainLog(firstIndex);
    }
  }

  @Override
  public void fetchImage(Peer source, boolean includeLog, Consumer<FetchResult> onFetched) {
    cancelTransfer();
    transfer = new ImageTransfer(cluster, core, background, getVolume(), onFetched);
    transfer.start(source, includeLog);
  }

  @Override
  public void discardImage() {
    cancelTransfer();
    if (access instanceof VolumeAccess.Data data) {
      background.submit(data.volume().getInstaller()::discardImage);
    }
  }

  @Override
  public void discardStore(Runnable onDiscarded) {
    applies.submit(() -> {
      getVolume().getInstaller().discardStore();
      core.deliver(_ -> onDiscarded.run());
    });
  }

  @Override
  public void installImage(Runnable onDurable) {
    History installedHistory = history;
    writes.submit(() -> {
      applies.runAll();
      if (core.isClosed()) {
        return;
      }
      installing = true;
      getVolume().getInstaller().installImage();
      installing = false;
      LogSummary log = getVolume().getLogSummary();
      durableIndex = log.lastIndex();
      base = log.base();
      reportMemberships(log.memberships());
      reportStore(installedHistory);
      background.submit(this::runMaintenance);
      core.deliver(_ -> onDurable.run());
    });
  }

  void cancelTransfer() {
    if (transfer != null) {
      transfer.cancel();
      transfer = null;
    }
  }

  private void runMaintenance() throws IOException {
    LogPosition newBase = getVolume().runMaintenance();
    if (newBase.index().isAfter(base.index())) {
      base = newBase;
      cluster.getEnvironment().counters().increment(RarePath.LOG_COMPACTED);
      core.deliver(replica -> replica.onLogCompacted(newBase));
    }
  }

  private void reportMemberships(List<? extends LogEntry> entries) {
    for (LogEntry entry : entries) {
      if (entry instanceof MembershipEntry membership) {
        cluster.notifyObservers(
            observer -> observer.onMembershipDurable(core, membership.membership()));
      }
    }
  }

  private void reportStore(@Nullable History storeHistory) {
    if (storeHistory != null && hasStore() && access instanceof VolumeAccess.Data data) {
      SimulatedStore store = data.stores().getCurrent();
      LogIndex index = store.getAppliedState().position().index();
      cluster.notifyObservers(observer ->
          observer.onStoreChanged(core, storeHistory.id(), index, store.getRows().getDigest()));
    }
  }

  private HistoryId getHistoryId() {
    return requireNonNull(history, "a core appends entries before it has a history").id();
  }

  private Volume getVolume() {
    if (access instanceof VolumeAccess.Data data) {
      return data.volume();
    }
    throw new IllegalStateException(core + " uses a log that it does not own");
  }
}
