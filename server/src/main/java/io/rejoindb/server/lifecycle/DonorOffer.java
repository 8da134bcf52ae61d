package io.rejoindb.server.lifecycle;

import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.server.core.Core;
import io.rejoindb.server.node.LifecycleEvent;
import io.rejoindb.server.transport.Purpose;
import io.rejoindb.server.volume.ImageServer;
import io.rejoindb.storage.DonorVolume;
import io.rejoindb.storage.ImageProvider;
import io.rejoindb.storage.StateStore;
import io.rejoindb.storage.StorageOptions;
import io.rejoindb.storage.disk.LocalDisk;
import io.rejoindb.storage.identity.VolumeOwner;
import io.rejoindb.storage.image.Chunk;
import io.rejoindb.storage.image.ChunkRequest;
import io.rejoindb.storage.image.ImageManifest;
import io.rejoindb.storage.image.ImageSource;
import io.rejoindb.storage.image.ImageUnavailableException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Offers the log on another member's volume to that member's group. It holds the volume's lock only
 * while it reads, so that the owner can take the volume back at any other time. Thread-safe.
 */
final class DonorOffer implements ImageProvider {
  private final Node node;
  private final Path directory;
  private final StateStore.Factory stores;
  private final ImageServer imageServer = ImageServer.createForDonor(this);
  private @Nullable Core core;
  private @Nullable DonorVolume offeredVolume;
  private boolean withdrawn;

  DonorOffer(Node node, Path directory, StateStore.Factory stores) {
    this.node = node;
    this.directory = directory;
    this.stores = stores;
  }

  /** Verifies the volume in the background, which reads all of it, and then starts a donor core. */
  void start() {
    Thread.ofPlatform().name("donor").daemon().start(this::openVolume);
  }

  /** Stops the donor core, so that no recovery waits for a log that cannot be copied. */
  synchronized void withdraw() {
    withdrawn = true;
    if (core != null) {
      core.stop();
    }
  }

  /** Returns whether the offer was withdrawn after it had been made. */
  synchronized boolean isOutdated() {
    return withdrawn && core != null;
  }

  /** Withdraws the offer, and waits until all transfers have released the lock. */
  void close() {
    withdraw();
    imageServer.close();
  }

  @Override
  public ImageSource exportImage(boolean includeLog) throws IOException {
    LocalDisk disk;
    try {
      disk = LocalDisk.lock(directory);
    } catch (IOException unavailable) {
      throw new ImageUnavailableException(Supervisor.describeFailure(unavailable));
    }
    try {
      DonorVolume volume = DonorVolume.open(disk, stores, StorageOptions.DEFAULT);
      if (!isOffered(volume)) {
        throw new ImageUnavailableException("the volume has changed since its log was offered");
      }
      return new LockedImage(volume.exportImage(includeLog), disk);
    } catch (IOException | RuntimeException failure) {
      disk.close();
      withdraw();
      throw failure;
    }
  }

  private void openVolume() {
    try (LocalDisk disk = LocalDisk.lock(directory)) {
      startCore(DonorVolume.open(disk, stores, StorageOptions.DEFAULT));
    } catch (IOException failure) {
      node.logEvent(LifecycleEvent.LOG_NOT_OFFERED, Supervisor.describeFailure(failure));
    }
  }

  private synchronized void startCore(DonorVolume volume) {
    VolumeOwner owner = volume.getOwner();
    GroupId group = owner.group();
    if (withdrawn || group == null || !owner.cluster().equals(node.getConfig().getClusterId())) {
      return;
    }
    offeredVolume = volume;
    node.getConnector().accept(Purpose.IMAGE, imageServer::accept);
    core =
        node.getCoreHost()
            .startDonorCore(group, owner.member(), volume.getState(), volume.getLogSummary());
    node.logEvent(
        LifecycleEvent.LOG_OFFERED,
        "offering the log of %s, up to %s, to group %s"
            .formatted(owner.member(), volume.getLogSummary().lastPosition(), group));
  }

  private synchronized boolean isOffered(DonorVolume volume) {
    return offeredVolume != null
        && offeredVolume.getOwner().equals(volume.getOwner())
        && offeredVolume.getState().equals(volume.getState())
        && offeredVolume.getLogSummary().equals(volume.getLogSummary());
  }

  /** An image that releases the volume's lock when it is closed. */
  private record LockedImage(ImageSource image, LocalDisk disk) implements ImageSource {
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
      try (disk) {
        image.close();
      }
    }
  }
}
