package io.rejoindb.storage;

import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.platform.disk.Disk;
import io.rejoindb.platform.disk.ReadErrors;
import io.rejoindb.storage.identity.IdentityFiles;
import io.rejoindb.storage.identity.VolumeRoot;
import io.rejoindb.storage.log.Log;
import io.rejoindb.storage.state.StateStore;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** Verifies the files of a {@link Volume} as they are on the disk. Any thread may call it. */
public final class FileVerifier {
  private final SharedVolumeState shared;
  private final Disk disk;
  private final VolumeRoot root;
  private final StateStore.Factory stores;
  private final LogRetention retention;
  private final AtomicLong recoveryPinCount = new AtomicLong();

  FileVerifier(SharedVolumeState shared) {
    this.shared = shared;
    disk = shared.disk;
    root = shared.root;
    stores = shared.stores;
    retention = shared.retention;
  }

  /**
   * Verifies the log and the store as they are on the disk, and repairs a damaged identity copy. It
   * may run on any thread.
   *
   * @param isCancelled is polled between files, and skips the rest
   */
  public void verifyFiles(BooleanSupplier isCancelled) throws IOException {
    Set<String> earlierPins = shared.listDamagedStorePins();
    evictMetadata();
    var _ = verifyCheckpoint(_ -> isCancelled.getAsBoolean());
    shared.getLog().verifySegments(isCancelled);
    shared.releasePins(earlierPins, isCancelled);
  }

  /**
   * Verifies that an empty member can copy all entries from this volume. It drops corrupt or
   * unreadable segments that an intact store has flushed, and keeps a whole log in place of a
   * corrupt or unreadable store. It may run on any thread, and {@link Volume#runMaintenance} then
   * reports the log's base.
   *
   * @param requiresStore whether a corrupt store fails it even beside a whole log
   */
  public void verifyForRecovery(boolean requiresStore, BooleanSupplier isCancelled)
      throws IOException {
    Log log = shared.getLog();
    boolean isStoreIntact = true;
    // The checkpoint's flush would let maintenance compact the log.
    String pin = SharedVolumeState.RECOVERY_PIN + recoveryPinCount.incrementAndGet();
    retention.pin(pin, LogIndex.ZERO);
    try {
      var _ = verifyCheckpoint(_ -> isCancelled.getAsBoolean());
    } catch (IOException failure) {
      ReadErrors.throwUnlessDamage(failure);
      if (requiresStore || log.getRange().base().index().isAfter(LogIndex.ZERO)) {
        throw failure;
      }
      isStoreIntact = false;
      shared.addDamagedStorePin(pin);
    } finally {
      if (isStoreIntact) {
        retention.unpin(pin);
      }
    }
    try {
      log.verifySegments(isCancelled);
    } catch (IOException failure) {
      ReadErrors.throwUnlessDamage(failure);
      if (!isStoreIntact) {
        throw failure;
      }
      try (Closeable _ = shared.lockForReading()) {
        // Compaction would keep the damaged file for reuse.
        shared.getLog().reclaimSpace(shared.getStore().getFlushedIndex());
      }
      log.verifySegments(isCancelled);
    }
  }

  /**
   * Does what {@link #verifyFiles} does, but skips the files that the store deletes meanwhile. It
   * keeps no file or entry from being deleted, so {@code isCancelled} may pause for any time.
   *
   * @param random orders the files, so that interrupted calls do not all read the same ones
   */
  public void scrubFiles(BooleanSupplier isCancelled, RandomGenerator random) throws IOException {
    Set<String> earlierPins = shared.listDamagedStorePins();
    evictMetadata();
    List<String> names = new ArrayList<>();
    // Each name is collected, and so excluded.
    String directory = verifyCheckpoint(names::add);
    Collections.shuffle(names, random);
    shared.getLog().verifySegments(isCancelled);
    for (String name : names) {
      if (isCancelled.getAsBoolean()) {
        return;
      }
      try {
        stores.verifyFile(disk, Disk.join(directory, name));
      } catch (IOException failure) {
        // The store renames an obsolete file before it truncates it.
        try (Closeable _ = shared.lockForReading()) {
          if (directory.equals(shared.getDataDirectory().getStorePath())
              && disk.isDirectory(directory)
              && disk.list(directory).contains(name)) {
            throw failure;
          }
        }
      }
    }
    shared.releasePins(earlierPins, isCancelled);
  }

  /**
   * Evicts the files that are verified without direct I/O. A recovery does not, since their cached
   * pages may be the group's last intact copy.
   */
  private void evictMetadata() throws IOException {
    for (String name : IdentityFiles.COPY_NAMES) {
      disk.evictFromPageCache(name);
    }
    try (Closeable _ = shared.lockForReading()) {
      if (disk.isDirectory(shared.getDataDirectory().getStorePath())) {
        for (String name : disk.list(shared.getDataDirectory().getStorePath())) {
          if (stores.isMetadataFile(name)) {
            disk.evictFromPageCache(Disk.join(shared.getDataDirectory().getStorePath(), name));
          }
        }
      }
    }
  }

  /** Repairs the identity, verifies a temporary checkpoint, and returns the path of its store. */
  private String verifyCheckpoint(Predicate<String> isExcluded) throws IOException {
    root.repairIdentity();
    try (var export = shared.createExport()) {
      String storePath;
      try (Closeable _ = shared.lockForReading()) {
        storePath = shared.getDataDirectory().getStorePath();
        export.createCheckpoint(shared.getStore());
      }
      export.verifyCheckpoint(isExcluded);
      return storePath;
    }
  }
}
