package io.rejoindb.server.volume;

import io.rejoindb.consensus.model.DurableState;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.port.FetchResult;
import io.rejoindb.consensus.port.ReplicaStorage;
import io.rejoindb.platform.concurrent.PooledExecutor;
import io.rejoindb.platform.disk.DiskFullException;
import io.rejoindb.storage.Volume;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The core's storage port on a {@link Volume}. The log writer and the applier have a thread each.
 * Catch-up reads, maintenance and image transfers run on pooled threads, so none of them delays a
 * sync.
 */
public final class ThreadedReplicaStorage implements ReplicaStorage, Closeable {
  private static final long IDLE_MAINTENANCE_SECONDS = 3;

  private final Volume volume;
  private final StorageListener listener;
  private final StorageSupervisor supervisor;
  private final StorageMetrics metrics = new StorageMetrics();
  private final PooledExecutor reader = new PooledExecutor("log-reader", 1);
  private final PooledExecutor maintainer = new PooledExecutor("log-maintenance", 1);
  private final AtomicBoolean maintenancePending = new AtomicBoolean();
  private final AtomicInteger pendingApplyCount = new AtomicInteger();
  private final MergingWorker writer;
  private final MergingWorker applier;
  private final ImageDownloader downloader;
  private final ImageServer imageServer;
  private final VolumeVerifier verifier;
  private final VolumeScrubber scrubber;

  /** Odd while an image is being installed. Written on the core's thread only. */
  private final AtomicLong installPhase = new AtomicLong();

  /** While set, applies are skipped: they may be waiting for the space that the discard frees. */
  private volatile boolean storeDiscardPending;

  private volatile boolean applyWaitingForSpace;

  /** Set while an installation waits for the earlier writes and applies. */
  private volatile boolean installQueued;

  /** Set from a full disk until the queued installation. Confined to {@link #applier}. */
  private boolean skipsReplacedApplies;

  /** The callback of {@link #allowStoreDiscard}. Only {@link #writer} clears it. */
  private volatile @Nullable Runnable onDiscardedForInstall;

  /** Confined to {@link #maintainer}. */
  private boolean hasRecentMaintenance;

  /** The base that the core knows. Used on the core's thread only. */
  private LogPosition reportedBase;

  /**
   * Starts the threads, and takes over {@code volume}.
   *
   * @param imageConnector opens an authenticated, framed image connection to a peer, from any
   *     thread
   */
  public ThreadedReplicaStorage(
      Volume volume,
      CoreExecutor coreExecutor,
      ImageConnector imageConnector,
      StorageListener listener) {
    this.volume = volume;
    this.listener = listener;
    this.supervisor = new StorageSupervisor(coreExecutor, listener);
    this.reportedBase = volume.getLogSummary().base();
    this.downloader = new ImageDownloader(volume, supervisor, imageConnector);
    this.imageServer = new ImageServer(volume, metrics, supervisor::fail);
    this.verifier = new VolumeVerifier(volume, supervisor);
    this.scrubber =
        new VolumeScrubber(
            supervisor,
            isCancelled ->
                volume.getVerifier().scrubFiles(isCancelled, ThreadLocalRandom.current()));
    this.writer =
        new MergingWorker(
            "log-writer",
            supervisor,
            coreExecutor,
            this::writeEntries,
            this::reclaimSpaceForWriter);
    this.applier =
        new MergingWorker(
            "applier",
            supervisor,
            callback -> reportApplied(coreExecutor, callback),
            this::applyToStore,
            this::reclaimSpace);
    scheduleMaintenance();
    scheduleIdleMaintenance();
  }

  /** Returns the server of this volume's images, which is closed with this storage. */
  public ImageServer getImageServer() {
    return imageServer;
  }

  /**
   * Verifies the volume in the background, with a pause of {@code interval} between passes, while
   * {@code hasLeader} says that a leader could replace corrupt data.
   */
  public void startScrubbing(Duration interval, BooleanSupplier hasLeader) {
    scrubber.start(interval, hasLeader);
  }

  public VolumeVerifier getVerifier() {
    return verifier;
  }

  public StorageMetrics getMetrics() {
    return metrics;
  }

  /** Returns the progress of the image that is being fetched, or null. Thread-safe. */
  public @Nullable TransferProgress getTransferProgress() {
    return downloader.getProgress();
  }

  @Override
  public void saveState(DurableState state, Runnable onDurable) {
    writer.submit(new Task.Action(() -> volume.saveState(state), onDurable));
  }

  @Override
  public void appendEntries(List<LogEntry> entries, Runnable onDurable) {
    writer.submit(new Task.Entries(List.copyOf(entries), onDurable));
  }

  @Override
  public void setEntriesAside(LogIndex firstIndex, Runnable onDurable) {
    writer.submit(new Task.Action(() -> volume.setEntriesAside(firstIndex), onDurable));
  }

  @Override
  public void readEntries(
      LogIndex firstIndex, LogIndex lastIndex, int maxByteCount, Consumer<List<LogEntry>> onRead) {
    reader.execute(() ->
        supervisor.run(() -> {
          List<LogEntry> entries = volume.readEntries(firstIndex, lastIndex, maxByteCount);
          supervisor.deliver(() -> onRead.accept(entries));
        }));
  }

  @Override
  public void applyEntries(List<LogEntry> entries, Runnable onApplied) {
    pendingApplyCount.incrementAndGet();
    applier.submit(
        new Task.Entries(
            List.copyOf(entries),
            () -> {
              pendingApplyCount.decrementAndGet();
              onApplied.run();
            }));
  }

  @Override
  public long measureBlockedReadNanos() {
    return volume.measureBlockedReadNanos();
  }

  @Override
  public boolean isApplyWaitingForSpace() {
    return applyWaitingForSpace;
  }

  @Override
  public void verifyFiles(boolean requiresStore, Consumer<Boolean> onFinished) {
    verifier.startVerification(
        requiresStore,
        isComplete -> {
          scheduleMaintenance();
          onFinished.accept(isComplete);
        });
  }

  @Override
  public GroupFormat getFormat() {
    return volume.getFormat();
  }

  @Override
  public void markCommitted(LogIndex commitIndex) {
    volume.getInstaller().markCommitted(commitIndex);
  }

  @Override
  public void retainLog(@Nullable LogIndex firstIndex) {
    volume.retainLog(firstIndex);
  }

  @Override
  public void fetchImage(Peer source, boolean includeLog, Consumer<FetchResult> onFetched) {
    downloader.fetchImage(source, includeLog, onFetched);
    // A former leader may still hold the log that it kept for its peers.
    scheduleMaintenance();
  }

  @Override
  public void discardImage() {
    downloader.discardImage();
  }

  @Override
  public void discardStore(Runnable onDiscarded) {
    storeDiscardPending = true;
    applier.submit(
        new Task.Action(
            () -> {
              volume.getInstaller().discardStore();
              storeDiscardPending = false;
              supervisor.setImageShortage(null);
            },
            onDiscarded));
  }

  @Override
  public void allowStoreDiscard(Runnable onDiscarded) {
    onDiscardedForInstall = onDiscarded;
  }

  @Override
  public void installImage(Runnable onDurable) {
    installPhase.incrementAndGet();
    installQueued = true;
    CompletableFuture<Void> installed = supervisor.createCompletion();
    downloader.suspendUntil(installed);
    // It runs on the applier, after the earlier applies, while the writer waits in its own order.
    Task install =
        new Task.Action(
            () -> {
              installQueued = false;
              skipsReplacedApplies = false;
              volume.getInstaller().installImage(supervisor::waitForSpace);
              installed.complete(null);
            },
            () -> {});
    writer.submit(
        new Task.Action(
            () -> {
              onDiscardedForInstall = null;
              applier.submit(install);
              installed.join();
            },
            () -> {
              installPhase.incrementAndGet();
              reportedBase = volume.getLogSummary().base();
              scheduleMaintenance();
              onDurable.run();
            }));
  }

  /**
   * Stops, durably gives up the volume's data and closes it; see {@link
   * io.rejoindb.storage.DataRepair#setReplacedDataAside}. It blocks, so it is not called on the
   * core's thread.
   */
  public void setDataAsideAndClose() throws IOException {
    stopThreads();
    try (volume) {
      volume.getRepair().setReplacedDataAside();
    }
  }

  /**
   * Like {@link #setDataAsideAndClose}, for {@link
   * io.rejoindb.storage.DataRepair#setCorruptDataAside}.
   */
  public void setCorruptDataAsideAndClose(boolean hasLeader) throws IOException {
    stopThreads();
    try (volume) {
      volume.getRepair().setCorruptDataAside(hasLeader);
    }
  }

  /** Like {@link #setDataAsideAndClose}, for {@link io.rejoindb.storage.DataRepair#restoreLog}. */
  public void restoreLogAndClose() throws IOException {
    stopThreads();
    try (volume) {
      volume.getRepair().restoreLog();
    }
  }

  /**
   * Drops the operations that have not started, waits for the others and closes the volume. It
   * blocks, so it is not called on the core's thread.
   */
  @Override
  public void close() throws IOException {
    stopThreads();
    volume.close();
  }

  private void stopThreads() {
    supervisor.stop();
    writer.close();
    applier.close();
    downloader.close();
    imageServer.close();
    verifier.close();
    scrubber.close();
    reader.close();
    maintainer.close();
  }

  private void writeEntries(List<LogEntry> entries) throws IOException {
    // Only a flush lets the log shrink, so the store gets the space first. No apply waits for this.
    if (applyWaitingForSpace || (pendingApplyCount.get() > 0 && volume.isStoreShortOfSpace())) {
      throw new DiskFullException("the log, since the store needs the rest");
    }
    metrics.measureSync(() -> volume.appendEntries(entries));
    // A replica that appends no longer waits for an image.
    supervisor.setImageShortage(null);
    if (volume.isMaintenanceDue()) {
      scheduleMaintenance();
    }
  }

  private void applyToStore(List<LogEntry> entries) throws IOException {
    skipsReplacedApplies |= installQueued && applyWaitingForSpace;
    try {
      if (!storeDiscardPending && !skipsReplacedApplies) {
        volume.applyEntries(entries);
      }
      applyWaitingForSpace = false;
    } catch (DiskFullException full) {
      applyWaitingForSpace = true;
      throw full;
    }
  }

  /** The core waits for the applier only when several batches are pending; else it sleeps on. */
  private void reportApplied(CoreExecutor coreExecutor, Runnable callback) {
    if (pendingApplyCount.get() > 1) {
      coreExecutor.execute(callback);
    } else {
      coreExecutor.executeLazily(callback);
    }
  }

  /** Runs between the attempts of a write that has found the disk full. */
  private void reclaimSpace() {
    scheduleMaintenance();
    supervisor.deliver(downloader::discardAbandonedImage);
  }

  /** The writer also submits the installation, so the discard cannot hit the installed store. */
  private void reclaimSpaceForWriter() {
    Runnable onDiscarded = onDiscardedForInstall;
    if (onDiscarded != null) {
      onDiscardedForInstall = null;
      discardStore(onDiscarded);
    }
    reclaimSpace();
  }

  private void scheduleMaintenance() {
    if (maintenancePending.compareAndSet(false, true)) {
      maintainer.execute(() -> supervisor.run(this::runMaintenance));
    }
  }

  /** Maintenance otherwise follows a segment roll, which an idle log never reaches. */
  private void scheduleIdleMaintenance() {
    CompletableFuture.delayedExecutor(IDLE_MAINTENANCE_SECONDS, TimeUnit.SECONDS, maintainer)
        .execute(() -> supervisor.run(this::runIdleMaintenance));
  }

  private void runIdleMaintenance() throws IOException {
    if (!hasRecentMaintenance && volume.releaseSurplusLog()) {
      scheduleMaintenance();
    }
    hasRecentMaintenance = false;
    scheduleIdleMaintenance();
  }

  private void runMaintenance() throws IOException {
    hasRecentMaintenance = true;
    long phase = installPhase.get();
    LogPosition base = applyWaitingForSpace ? volume.deleteFlushedLog() : volume.runMaintenance();
    if (applyWaitingForSpace || volume.hasMaintenanceLackedSpace()) {
      // Without a pause, every append would start another attempt.
      LockSupport.parkNanos(StorageSupervisor.DISK_FULL_RETRY_INTERVAL.toNanos() / 10);
    }
    maintenancePending.set(false);
    supervisor.deliver(() -> reportCompaction(phase, base));
  }

  /** A base from before or during an install may belong to the other log, and is dropped. */
  private void reportCompaction(long phase, LogPosition base) {
    if (phase == installPhase.get()
        && phase % 2 == 0
        && base.index().isAfter(reportedBase.index())) {
      reportedBase = base;
      listener.onLogCompacted(base);
      if (volume.getLogSummary().hasStore()) {
        downloader.discardAbandonedImage();
      }
    }
  }
}
