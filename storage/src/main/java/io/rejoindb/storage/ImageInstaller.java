package io.rejoindb.storage;

import static io.rejoindb.consensus.model.Invariants.checkInvariant;

import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogSummary;
import io.rejoindb.consensus.port.FetchResult;
import io.rejoindb.platform.disk.CorruptDataException;
import io.rejoindb.platform.disk.Disk;
import io.rejoindb.storage.identity.VolumeRoot;
import io.rejoindb.storage.image.ImageManifest;
import io.rejoindb.storage.image.ImageSource;
import io.rejoindb.storage.state.StateStore;
import java.io.Closeable;
import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Stages an image beside the data of a {@link Volume}, and replaces that data by it.
 *
 * <p>One thread at a time imports and discards images. {@link #discardStore} runs on the thread
 * that applies entries. {@link #installImage} excludes imports, appends and applies.
 */
public final class ImageInstaller {
  private final SharedVolumeState shared;
  private final Disk disk;
  private final VolumeRoot root;
  private final StateStore.Factory stores;
  private final StorageOptions options;
  private volatile @Nullable LogSummary stagedSummary;
  private volatile GroupFormat stagedFormat = GroupFormat.INITIAL;
  private volatile LogIndex commitIndex = LogIndex.ZERO;

  ImageInstaller(SharedVolumeState shared) {
    this.shared = shared;
    disk = shared.disk;
    root = shared.root;
    stores = shared.stores;
    options = shared.options;
  }

  /** Tells imports that the log's entries up to {@code index} are committed. Does not block. */
  public void markCommitted(LogIndex index) {
    commitIndex = index;
  }

  /** Starts to stage {@code source}, replacing a staged image and reusing its matching chunks. */
  public ImageImport beginImport(ImageSource source) throws IOException {
    return beginImport(source, Runnable::run);
  }

  /**
   * Starts to stage {@code source}, and verifies each file that is complete on {@code executor}.
   */
  public ImageImport beginImport(ImageSource source, Executor executor) throws IOException {
    stagedSummary = null;
    DataDirectory staging = new DataDirectory(disk, root.getStagingDirectory());
    return new ImageImport(
        source,
        staging,
        stores,
        new StagedStoreVerifier(stores, disk, staging.getStorePath(), executor),
        options,
        estimateSetAsideBytes(source.getManifest()),
        shared.drawSaltSeed(),
        (summary, format) -> {
          stagedFormat = format;
          stagedSummary = summary;
        });
  }

  /** Deletes the staged image or the remains of an import, if there are any. */
  public void discardImage() throws IOException {
    stagedSummary = null;
    disk.deleteRecursively(root.getStagingDirectory());
  }

  /** Deletes what an import that ran out of space has staged, and measures the shortage. */
  public FetchResult.NoSpace abandonImport(ImageManifest manifest) throws IOException {
    discardImage();
    long imageBytes = manifest.sumFileBytes();
    try (Closeable _ = shared.lockForReading()) {
      return new FetchResult.NoSpace(
          manifest.historyId(),
          manifest.log().base(),
          imageBytes + options.computeReserveBytes(imageBytes) + estimateSetAsideBytes(manifest),
          disk.getAvailableBytes(),
          shared.getStore().getFileBytes()
              + shared
                  .getLog()
                  .computeReclaimableBytes(shared.getStore().getAppliedState().position().index()));
    }
  }

  /**
   * Atomically deletes the store, and compacts the log up to the applied state. That state, the
   * identity and the log's end stay. Until an image is installed, the volume applies and exports
   * nothing.
   */
  public void discardStore() throws IOException {
    try (Closeable _ = shared.lockForWriting()) {
      DataDirectory directory = shared.getDataDirectory();
      OpenData previous = shared.getData();
      // On a full disk, this makes room for the marker even if none could be reserved.
      previous.log().reclaimSpace(previous.store().getFlushedIndex());
      shared.replaceData(
          new OpenData(
              previous.log(),
              DiscardedStore.writeMarker(directory, previous.store().getAppliedState()),
              previous.summary().withoutStore()));
      previous.store().close();
      disk.deleteRecursively(directory.getStorePath());
      shared.getLog().reclaimSpace(shared.getStore().getFlushedIndex());
    }
  }

  /** Atomically replaces the log and the store by the image that was staged last. */
  public void installImage() throws IOException {
    installImage(() -> false);
  }

  /**
   * Installs the image, and repeats its opening while the disk is full.
   *
   * @param waitForSpace pauses, and returns whether to try again
   */
  public void installImage(BooleanSupplier waitForSpace) throws IOException {
    LogSummary expected = stagedSummary;
    checkInvariant(
        expected != null, "an image is staged before it is installed", root.getStagingDirectory());
    try (Closeable _ = shared.lockForWriting()) {
      root.raiseFormat(stagedFormat);
      root.switchToStagedData();
      stagedSummary = null;
      shared.reopenData(waitForSpace);
      shared.releasePins(shared.listDamagedStorePins(), () -> false);
      // Without its end mark, a damaged last batch looks torn, but the core counts on every entry.
      if (!shared.getData().summary().equals(expected)) {
        throw new CorruptDataException(
            "the installed image is "
                + shared.getData().summary()
                + ", but "
                + expected
                + " was staged");
      }
      shared.markObsoleteLogs();
    }
  }

  /**
   * Returns the space to set the uncommitted entries aside. None conflict with an image of their
   * term.
   */
  private long estimateSetAsideBytes(ImageManifest image) throws IOException {
    try (Closeable _ = shared.lockForReading()) {
      LongAdder byteCount = new LongAdder();
      if (!shared
          .getLog()
          .getRange()
          .getLastPosition()
          .term()
          .equals(image.log().getLastPosition().term())) {
        LogIndex appliedIndex = shared.getStore().getAppliedState().position().index();
        LogIndex committedIndex =
            appliedIndex.max(commitIndex.min(shared.getLog().getRange().lastIndex()));
        shared
            .getLog()
            .scanEntries(committedIndex.next(), entry -> byteCount.add(entry.estimateByteCount()));
      }
      return byteCount.sum();
    }
  }
}
