package io.rejoindb.storage;

import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogSummary;
import io.rejoindb.consensus.port.StagedImage;
import io.rejoindb.platform.disk.CorruptDataException;
import io.rejoindb.platform.disk.Disk;
import io.rejoindb.platform.disk.DiskFullException;
import io.rejoindb.storage.image.CheckpointCopier;
import io.rejoindb.storage.image.ImageFile;
import io.rejoindb.storage.image.ImageManifest;
import io.rejoindb.storage.image.ImageSource;
import io.rejoindb.storage.image.ImageUnavailableException;
import io.rejoindb.storage.log.Log;
import io.rejoindb.storage.state.StateStore;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * Stages an image beside the data in use, one chunk per step, so that the caller sets the pace and
 * can stop at any point. {@link ImageInstaller#installImage} then switches to it.
 *
 * <p>It throws {@link DiskFullException} before any file, the first included, if the rest of the
 * image would not fit.
 */
public final class ImageImport implements Closeable {
  private final ImageSource source;
  private final ImageManifest manifest;
  private final DataDirectory staging;
  private final StateStore.Factory stores;
  private final StagedStoreVerifier verifier;
  private final BiConsumer<LogSummary, GroupFormat> onStaged;

  private final CheckpointCopier checkpoint;
  private final Log log;
  private final long reserveBytes;
  private final long setAsideBytes;
  private GroupFormat logFormat = GroupFormat.INITIAL;

  ImageImport(
      ImageSource source,
      DataDirectory staging,
      StateStore.Factory stores,
      StagedStoreVerifier verifier,
      StorageOptions options,
      long setAsideBytes,
      long saltSeed,
      BiConsumer<LogSummary, GroupFormat> onStaged)
      throws IOException {
    this.source = source;
    this.manifest = source.getManifest();
    this.staging = staging;
    this.stores = stores;
    this.verifier = verifier;

    this.onStaged = onStaged;
    Disk disk = staging.disk();
    disk.createDirectory(staging.path());
    disk.deleteRecursively(staging.getLogPath());
    this.checkpoint =
        new CheckpointCopier(source, disk, staging.getStorePath(), options.imageChunkBytes());
    this.reserveBytes = options.computeReserveBytes(manifest.sumFileBytes());
    this.setAsideBytes = setAsideBytes;
    checkSpace(reserveBytes);
    this.log =
        Log.create(disk, staging.getLogPath(), options.log(), saltSeed, manifest.log().base());
  }

  /** Returns how many of the manifest's file bytes are staged. */
  public long getCompletedBytes() {
    return checkpoint.getCompletedBytes();
  }

  /** Copies one chunk or one batch of entries. Returns false if nothing was left to copy. */
  public boolean copyNext() throws IOException {
    // The log goes first: the source may compact it, while a checkpoint does not change.
    if (manifest.log().lastIndex().isAfter(log.getRange().lastIndex())) {
      copyEntries(log.getRange().lastIndex().next());
    } else if (!checkpoint.isComplete()) {
      copyChunk();
    } else {
      return false;
    }
    return true;
  }

  /**
   * Copies what is left, verifies the copy and makes it durable.
   *
   * @throws ImageUnavailableException if the copy is not intact; nothing of it is then kept
   */
  public StagedImage finish() throws IOException {
    boolean copied;
    do {
      copied = copyNext();
    } while (copied);
    Disk disk = staging.disk();
    LogSummary summary;
    try {
      summary = DataDirectory.summarize(log, verifier.verifyStore());
    } catch (CorruptDataException corrupt) {
      disk.deleteRecursively(staging.path());
      source.verifyFiles();
      throw new ImageUnavailableException("the staged image is corrupt: " + corrupt.getMessage());
    }
    disk.syncDirectory(staging.getStorePath());
    disk.syncDirectory(staging.path());
    disk.syncDirectory(Disk.ROOT);
    onStaged.accept(summary, logFormat.max(stores.readFormat(disk, staging.getStorePath())));
    return new StagedImage(manifest.historyId(), summary);
  }

  /** Closes the staged files, which a later import resumes from. It does not close the source. */
  @Override
  public void close() throws IOException {
    verifier.close();
    log.close();
  }

  private void copyChunk() throws IOException {
    ImageFile file = checkpoint.getCurrentFile();
    checkpoint.copyNextChunk();
    if (checkpoint.isComplete() || !checkpoint.getCurrentFile().equals(file)) {
      verifier.submitFile(file.name());
      // A corrupt source ends the transfer here. If the source is intact, the file may be one that
      // its store does not use, so the final verification decides.
      if (verifier.pollFailure()) {
        source.verifyFiles();
      }
      // With the whole reserve, any small write by another process could end a long transfer.
      checkSpace(reserveBytes / 2);
    }
  }

  private void checkSpace(long minFreeBytes) throws DiskFullException {
    if (staging.disk().getAvailableBytes() - checkpoint.sumMissingBytes()
        < minFreeBytes + setAsideBytes) {
      throw new DiskFullException(staging.getStorePath());
    }
  }

  /** Equal positions imply equal entries, so a truncation at the source cannot mix two logs. */
  private void copyEntries(LogIndex firstIndex) throws IOException {
    List<LogEntry> entries = source.readEntries(firstIndex);
    LogIndex expectedIndex = firstIndex;
    for (LogEntry entry : entries) {
      if (!entry.index().equals(expectedIndex) || !manifest.log().contains(entry.position())) {
        break;
      }
      expectedIndex = expectedIndex.next();
    }
    if (entries.isEmpty() || expectedIndex.value() - firstIndex.value() != entries.size()) {
      throw new ImageUnavailableException("the source's log changed at index " + expectedIndex);
    }
    logFormat = logFormat.max(stores.readFormat(entries));
    log.append(entries);
  }
}
