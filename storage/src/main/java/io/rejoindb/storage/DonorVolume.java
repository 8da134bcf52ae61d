package io.rejoindb.storage;

import io.rejoindb.consensus.model.DurableState;
import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.LogSummary;
import io.rejoindb.platform.disk.Disk;
import io.rejoindb.storage.identity.Identity;
import io.rejoindb.storage.identity.IdentityFiles;
import io.rejoindb.storage.identity.VolumeOwner;
import io.rejoindb.storage.identity.VolumeRefusedException;
import io.rejoindb.storage.image.ImageSource;
import io.rejoindb.storage.image.ImageUnavailableException;
import io.rejoindb.storage.image.LocalImage;
import io.rejoindb.storage.log.LogRange;
import io.rejoindb.storage.log.LogReader;
import io.rejoindb.storage.state.AppliedState;
import io.rejoindb.storage.state.StateStore;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * A data replica's volume, opened read-only by a process that does not own it: to offer its log to
 * the owning group, or to inspect it. Nothing on it is modified.
 */
public final class DonorVolume implements ImageProvider {
  private final Identity identity;
  private final DataDirectory directory;
  private final StateStore.Factory stores;
  private final LogReader log;
  private final LogSummary summary;

  private DonorVolume(
      Identity identity,
      DataDirectory directory,
      StateStore.Factory stores,
      LogReader log,
      LogSummary summary) {
    this.identity = identity;
    this.directory = directory;
    this.stores = stores;
    this.log = log;
    this.summary = summary;
  }

  /**
   * Opens the volume, verifying its whole store and the log after it. The caller holds the disk's
   * lock for as long as it uses the result.
   *
   * @throws VolumeRefusedException if it is not a data replica's volume with data
   * @throws CorruptDataException if its data is corrupt
   */
  public static DonorVolume open(Disk disk, StateStore.Factory stores, StorageOptions options)
      throws IOException {
    Identity identity = readIdentity(disk);
    DataDirectory directory = new DataDirectory(disk, identity.getDataDirectory());
    LogReader log = LogReader.openReadOnly(disk, directory.getLogPath(), options.log());
    AppliedState applied = stores.verify(disk, directory.findStorePath());
    DataDirectory.alignLog(log, applied, identity.state());
    return new DonorVolume(identity, directory, stores, log, DataDirectory.summarize(log, applied));
  }

  /** Returns null unless {@code log}, which is on {@code disk}, has replaced corrupt data. */
  public static @Nullable CorruptLog readCorruptLog(Disk disk, OfferedLog log) throws IOException {
    return CorruptLog.readRecord(disk, readIdentity(disk), log.range().getLastPosition());
  }

  static Identity readIdentity(Disk disk) throws IOException {
    IdentityFiles files = IdentityFiles.read(disk);
    if (files == null) {
      throw new VolumeRefusedException("the volume is empty", null);
    }
    Identity identity = files.getIdentity();
    if (identity.owner().group() == null || !identity.dataCreated()) {
      throw new VolumeRefusedException(
          "the volume of " + identity.owner() + " holds no records", identity.owner());
    }
    return identity;
  }

  public VolumeOwner getOwner() {
    return identity.owner();
  }

  public DurableState getState() {
    return identity.state();
  }

  public LogSummary getLogSummary() {
    return summary;
  }

  @Override
  public ImageSource exportImage(boolean includeLog) throws IOException {
    History history = getState().history();
    if (history == null) {
      throw new ImageUnavailableException("the volume belongs to no history");
    }
    LogRange range = log.getRange().removeThrough(summary.appliedIndex());
    return new LocalImage(
        directory.disk(),
        stores,
        directory.getStorePath(),
        history.id(),
        log,
        includeLog ? range : LogRange.createEmpty(range.base()),
        () -> {});
  }
}
