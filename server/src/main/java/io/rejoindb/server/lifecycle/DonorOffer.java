package io.rejoindb.server.lifecycle;

import static java.util.Objects.requireNonNull;

import io.rejoindb.admin.protocol.ForeignVolume;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogSummary;
import io.rejoindb.consensus.model.MembershipEntry;
import io.rejoindb.consensus.model.Seat;
import io.rejoindb.consensus.model.VolumeOffer;
import io.rejoindb.platform.disk.LocalDisk;
import io.rejoindb.server.core.Core;
import io.rejoindb.server.http.SetAsideLogs;
import io.rejoindb.server.node.LifecycleEvent;
import io.rejoindb.server.volume.ImageServer;
import io.rejoindb.storage.CorruptLog;
import io.rejoindb.storage.DonorVolume;
import io.rejoindb.storage.ImageProvider;
import io.rejoindb.storage.OfferedLog;
import io.rejoindb.storage.StorageOptions;
import io.rejoindb.storage.identity.VolumeOwner;
import io.rejoindb.storage.image.Chunk;
import io.rejoindb.storage.image.ChunkRequest;
import io.rejoindb.storage.image.ImageManifest;
import io.rejoindb.storage.image.ImageSource;
import io.rejoindb.storage.image.ImageUnavailableException;
import io.rejoindb.storage.state.StateStore;
import io.rejoindb.store.rocks.RocksStoreFactory;
import io.rejoindb.transport.Purpose;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Offers the log on another member's volume to that member's group. It holds the volume's lock only
 * while it reads, so that the owner can take the volume back at any other time. Thread-safe.
 */
final class DonorOffer implements ImageProvider {
  /** Created on first use, so that only a donor loads the store's native library. */
  private static final class Stores {
    static final StateStore.Factory FACTORY = RocksStoreFactory.createOffline();
  }

  private final Node node;
  private final Path directory;
  private final OfferedLog log;
  private final @Nullable CorruptLog corruptLog;
  private final ImageServer imageServer = ImageServer.createForDonor(this);
  private @Nullable Core core;
  private boolean withdrawn;
  private boolean outdated;
  private boolean admitted;

  /** The lock, which a verification, confirmations and transfers share while they overlap. */
  private @Nullable LocalDisk lockedDisk;

  private int readerCount;

  /** Reads the volume's identity and the end of its log. */
  DonorOffer(Node node, Path directory) throws IOException {
    this.node = node;
    this.directory = directory;
    try (LocalDisk disk = LocalDisk.lock(directory)) {
      this.log = OfferedLog.read(disk, StorageOptions.DEFAULT);
      this.corruptLog = DonorVolume.readCorruptLog(disk, log);
    }
    if (log.state().history() == null) {
      // An offer of the empty log would hide a set-aside one from force-recover.
      throw new IOException("the volume belongs to no history; its data may be set aside");
    }
  }

  VolumeOwner getOwner() {
    return log.owner();
  }

  synchronized ForeignVolume.Logs describeLogs() {
    return new ForeignVolume.Logs(
        requireNonNull(log.state().history()),
        log.range().getLastPosition(),
        corruptLog == null ? null : SetAsideLogs.convertLog(corruptLog),
        log.state().generations(),
        admitted);
  }

  /** Starts a donor core, and verifies the volume in the background, which reads all of it. */
  synchronized void start() {
    node.getConnector().accept(Purpose.IMAGE, imageServer::accept);
    core =
        node.getCoreHost()
            .startDonorCore(
                log,
                onConfirmed -> node.getBlockingExecutor().execute(() -> confirmOffer(onConfirmed)),
                this::readEntries);
    Thread.ofPlatform().name("donor").daemon().start(this::verifyVolume);
  }

  /** Stops the donor core, so that no recovery waits for a log that cannot be copied. */
  synchronized void withdraw() {
    announceOffer(null);
    withdrawn = true;
    requireNonNull(core).stop();
  }

  /** Returns whether the offer was withdrawn for a cause that a new offer may not have. */
  synchronized boolean isOutdated() {
    return outdated;
  }

  /** Withdraws the offer, and waits until all transfers have released the lock. */
  void close() {
    withdraw();
    imageServer.close();
  }

  @Override
  public ImageSource exportImage(boolean includeLog) throws IOException {
    LocalDisk disk = lockUnchangedVolume();
    try {
      return new LockedImage(openVolume(disk).exportImage(includeLog), this::releaseLock);
    } catch (IOException | RuntimeException failure) {
      releaseLock();
      withdrawAsOutdated();
      throw failure;
    }
  }

  private void verifyVolume() {
    try {
      LocalDisk disk = lockUnchangedVolume();
      try (Closeable _ = this::releaseLock) {
        LogSummary summary = openVolume(disk).getLogSummary();
        reportAdmission(summary.memberships());
        publishLog(summary);
      }
      announceOffer(new VolumeOffer(getOwner().member(), true));
      node.logEvent(
          LifecycleEvent.LOG_OFFERED,
          "offering the log of %s, up to %s, to group %s"
              .formatted(getOwner().member(), log.toSummary().lastPosition(), getOwner().group()));
    } catch (IOException | RuntimeException | LinkageError failure) {
      withdraw();
      node.logEvent(LifecycleEvent.LOG_NOT_OFFERED, Supervisor.describeFailure(failure));
    }
  }

  /** Updates the process's status with the {@code memberships} of the verified volume. */
  private synchronized void reportAdmission(List<MembershipEntry> memberships) {
    if (withdrawn || memberships.isEmpty()) {
      return;
    }
    VolumeOwner owner = getOwner();
    Seat seat = memberships.getLast().membership().findSeat(owner.member());
    admitted = seat != null && seat.isMatchedBy(log.state().generations());
    node.setForeignVolume(new ForeignVolume(owner.cluster(), owner.group(), describeLogs()));
  }

  private synchronized void publishLog(LogSummary verified) {
    requireNonNull(core).submitEvent(replica -> replica.setOfferedLog(verified));
  }

  private void readEntries(
      LogIndex firstIndex, LogIndex lastIndex, int maxByteCount, Consumer<List<LogEntry>> onRead) {
    node.getBlockingExecutor()
        .execute(() -> {
          try {
            LocalDisk disk = lockUnchangedVolume();
            try (Closeable _ = this::releaseLock) {
              onRead.accept(
                  OfferedLog.openLog(disk, StorageOptions.DEFAULT)
                      .readEntries(firstIndex, lastIndex, maxByteCount));
            }
          } catch (IOException | RuntimeException failure) {
            withdrawAsOutdated();
            node.logEvent(LifecycleEvent.LOG_NOT_OFFERED, Supervisor.describeFailure(failure));
          }
        });
  }

  private void confirmOffer(Runnable onConfirmed) {
    try {
      lockUnchangedVolume();
      releaseLock();
      onConfirmed.run();
    } catch (ImageUnavailableException failure) {
      node.logEvent(LifecycleEvent.LOG_NOT_OFFERED, String.valueOf(failure.getMessage()));
    }
  }

  private static DonorVolume openVolume(LocalDisk disk) throws IOException {
    return DonorVolume.open(disk, Stores.FACTORY, StorageOptions.DEFAULT);
  }

  /** Takes the lock if the volume is as it was offered. Otherwise it withdraws the offer. */
  private LocalDisk lockUnchangedVolume() throws ImageUnavailableException {
    LocalDisk disk = null;
    try {
      disk = acquireLock();
      if (!log.equals(OfferedLog.read(disk, StorageOptions.DEFAULT))) {
        throw new IOException("the volume has changed since its log was offered");
      }
      return disk;
    } catch (IOException | RuntimeException failure) {
      if (disk != null) {
        releaseLock();
      }
      withdrawAsOutdated();
      throw new ImageUnavailableException(Supervisor.describeFailure(failure));
    }
  }

  private synchronized LocalDisk acquireLock() throws IOException {
    if (lockedDisk == null) {
      lockedDisk = LocalDisk.lock(directory);
    }
    readerCount++;
    return lockedDisk;
  }

  private synchronized void releaseLock() {
    if (--readerCount == 0) {
      requireNonNull(lockedDisk).close();
      lockedDisk = null;
    }
  }

  private synchronized void withdrawAsOutdated() {
    outdated |= !withdrawn;
    withdraw();
  }

  private synchronized void announceOffer(@Nullable VolumeOffer offer) {
    if (!withdrawn) {
      node.getCoreHost().submitToAllCores(replica -> replica.setVolumeOffer(offer));
    }
  }

  /** An image that releases the volume's lock when it is closed. */
  private record LockedImage(ImageSource image, Closeable lock) implements ImageSource {
    @Override
    public ImageManifest getManifest() {
      return image.getManifest();
    }

    @Override
    public Chunk readChunk(ChunkRequest request) throws IOException {
      return image.readChunk(request);
    }

    @Override
    public void verifyFiles() throws IOException {
      image.verifyFiles();
    }

    @Override
    public List<LogEntry> readEntries(LogIndex firstIndex) throws IOException {
      return image.readEntries(firstIndex);
    }

    @Override
    public void close() throws IOException {
      try (lock) {
        image.close();
      }
    }
  }
}
