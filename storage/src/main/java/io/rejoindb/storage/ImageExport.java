package io.rejoindb.storage;

import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.platform.disk.CorruptDataException;
import io.rejoindb.platform.disk.Disk;
import io.rejoindb.storage.image.ImageSource;
import io.rejoindb.storage.image.ImageUnavailableException;
import io.rejoindb.storage.image.LocalImage;
import io.rejoindb.storage.log.Log;
import io.rejoindb.storage.log.LogRange;
import io.rejoindb.storage.state.StateStore;
import java.io.Closeable;
import java.io.IOException;
import java.util.function.Predicate;

/** A checkpoint that is being sent, and the pin that keeps the log after it. */
final class ImageExport implements Closeable {
  private static final String DIRECTORY_PREFIX = "export-";

  private final Disk disk;
  private final StateStore.Factory stores;
  private final LogRetention retention;
  private final String directory;
  private LogIndex minIndex = LogIndex.ZERO;

  ImageExport(Disk disk, StateStore.Factory stores, LogRetention retention, long exportNumber) {
    this.disk = disk;
    this.stores = stores;
    this.retention = retention;
    this.directory = DIRECTORY_PREFIX + exportNumber;
  }

  /** Deletes the checkpoints of earlier processes. */
  static void deleteCheckpoints(Disk disk) throws IOException {
    for (String name : disk.list(Disk.ROOT)) {
      if (name.startsWith(DIRECTORY_PREFIX)) {
        disk.deleteRecursively(name);
      }
    }
  }

  void createCheckpoint(StateStore store) throws IOException {
    minIndex = store.getAppliedState().position().index();
    retention.pin(directory, minIndex.next());
    store.checkpoint(directory);
  }

  void verifyCheckpoint(Predicate<String> isExcluded) throws IOException {
    LogIndex index = stores.verifyExcept(disk, directory, isExcluded).position().index();
    if (minIndex.isAfter(index)) {
      throw new CorruptDataException(
          "the store's metadata ends at entry %s, before the applied entry %s"
              .formatted(index, minIndex));
    }
  }

  /** Returns the image of the checkpoint. Closing it closes this export. */
  ImageSource openImage(HistoryId historyId, Log log, boolean includeLog) throws IOException {
    // The receiver verifies the files, and asks for ImageSource.verifyFiles if one fails.
    LogPosition applied = stores.verifyExcept(disk, directory, _ -> true).position();
    LogRange range = includeLog ? log.getRange() : LogRange.createEmpty(applied);
    if (!range.contains(applied)) {
      throw new ImageUnavailableException("the log changed during the export");
    }
    return new LocalImage(
        disk, stores, directory, historyId, log, range.removeThrough(applied.index()), this);
  }

  @Override
  public void close() throws IOException {
    retention.unpin(directory);
    disk.deleteRecursively(directory);
  }
}
