package io.rejoindb.storage;

import static io.rejoindb.consensus.model.Invariants.checkInvariant;

import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.platform.disk.Disk;
import io.rejoindb.platform.disk.DiskFullException;
import io.rejoindb.storage.identity.VolumeRoot;
import io.rejoindb.storage.image.ImageUnavailableException;
import io.rejoindb.storage.log.Log;
import io.rejoindb.storage.state.StateStore;
import java.io.Closeable;
import java.io.IOException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The open log and store of a {@link Volume}, and the lock under which its parts use them. */
final class SharedVolumeState {
  static final String RECOVERY_PIN = "recovery";

  final Disk disk;
  final VolumeRoot root;
  final StateStore.Factory stores;
  final StorageOptions options;
  final LogRetention retention;
  private final Executor openExecutor;
  private final AtomicLong nextSaltSeed;
  private final AtomicLong exportCount = new AtomicLong();

  /** Written to replace or close {@link #data}; read by background work that uses its store. */
  private final ReentrantReadWriteLock dataLock = new ReentrantReadWriteLock();

  /** The pins that keep the whole log until a damaged store is replaced or verified. */
  private final Set<String> damagedStorePins = ConcurrentHashMap.newKeySet();

  private volatile OpenData data;

  /** The record for {@link #markObsoleteLogs}, cached so that an append reads no file. */
  private volatile @Nullable CorruptLog corruptLog;

  private boolean closed;

  SharedVolumeState(
      Disk disk,
      VolumeRoot root,
      StateStore.Factory stores,
      StorageOptions options,
      long saltSeed,
      Executor openExecutor,
      boolean opensStore)
      throws IOException {
    this.disk = disk;
    this.root = root;
    this.stores = stores;
    this.options = options;
    this.openExecutor = openExecutor;
    this.nextSaltSeed = new AtomicLong(saltSeed);
    this.retention = new LogRetention(options);
    this.data = root.openData(new ReplicaDataFormat(opensStore));
    if (!opensStore) {
      retention.pin(RECOVERY_PIN, LogIndex.ZERO);
      damagedStorePins.add(RECOVERY_PIN);
    }
  }

  OpenData getData() {
    return data;
  }

  Log getLog() {
    return data.log();
  }

  StateStore getStore() {
    return data.store();
  }

  DataDirectory getDataDirectory() {
    return new DataDirectory(disk, root.getIdentity().getDataDirectory());
  }

  boolean isClosed() {
    return closed;
  }

  long drawSaltSeed() {
    return nextSaltSeed.incrementAndGet();
  }

  ImageExport createExport() {
    return new ImageExport(disk, stores, retention, exportCount.incrementAndGet());
  }

  /** Keeps the data from being replaced or closed until the result is closed. */
  Closeable lockForReading() throws IOException {
    return lockOpenData(dataLock.readLock());
  }

  Closeable lockForWriting() throws IOException {
    return lockOpenData(dataLock.writeLock());
  }

  void replaceData(OpenData replacement) {
    checkInvariant(
        dataLock.isWriteLockedByCurrentThread(),
        "data is replaced under the write lock",
        replacement.summary());
    data = replacement;
  }

  /** Closes the data, and opens the directory to which the identity has switched. */
  void reopenData(BooleanSupplier waitForSpace) throws IOException {
    close();
    replaceData(openInstalledData(waitForSpace));
    closed = false;
  }

  Set<String> listDamagedStorePins() {
    return Set.copyOf(damagedStorePins);
  }

  void addDamagedStorePin(String pin) {
    damagedStorePins.add(pin);
  }

  void loadCorruptLog() throws IOException {
    corruptLog = CorruptLog.readRecord(disk, root.getIdentity(), LogPosition.ZERO);
    markObsoleteLogs();
  }

  void markObsoleteLogs() throws IOException {
    CorruptLog recorded = corruptLog;
    if (recorded != null) {
      corruptLog =
          recorded.markObsoleteLogs(
              disk, root.getIdentity().state(), data.log().getRange().getLastPosition());
    }
  }

  /** A cancelled verification has skipped files, so it releases none of {@code pins}. */
  void releasePins(Set<String> pins, BooleanSupplier isCancelled) {
    if (!pins.isEmpty() && !isCancelled.getAsBoolean()) {
      pins.forEach(retention::unpin);
      damagedStorePins.removeAll(pins);
    }
  }

  void close() throws IOException {
    dataLock.writeLock().lock();
    try {
      if (!closed) {
        closed = true;
        data.close();
      }
    } finally {
      dataLock.writeLock().unlock();
    }
  }

  /** The identity has switched and the old data is closed, so the caller cannot repeat this. */
  private OpenData openInstalledData(BooleanSupplier waitForSpace) throws IOException {
    while (true) {
      try {
        return new ReplicaDataFormat(/* opensStore= */ true)
            .open(root.getIdentity().getDataDirectory());
      } catch (DiskFullException full) {
        root.deleteReplacedData();
        if (!waitForSpace.getAsBoolean()) {
          throw new IOException("cannot open the installed image", full);
        }
      }
    }
  }

  /** Acquires {@code lock}, and returns what releases it. */
  private Closeable lockOpenData(Lock lock) throws IOException {
    lock.lock();
    if (closed) {
      lock.unlock();
      throw new ImageUnavailableException("the volume is closed");
    }
    return lock::unlock;
  }

  private final class ReplicaDataFormat implements VolumeRoot.DataFormat<OpenData> {
    private final boolean opensStore;

    ReplicaDataFormat(boolean opensStore) {
      this.opensStore = opensStore;
    }

    @Override
    public void create(String path) throws IOException {
      DataDirectory directory = new DataDirectory(disk, path);
      disk.createDirectory(directory.getStorePath());
      Log.create(
              disk,
              directory.getLogPath(),
              options.log(),
              nextSaltSeed.incrementAndGet(),
              LogPosition.ZERO)
          .close();
    }

    @Override
    public boolean isUnused(String path) throws IOException {
      return new DataDirectory(disk, path).isUnused(options.log());
    }

    @Override
    public OpenData open(String path) throws IOException {
      return OpenData.open(
          new DataDirectory(disk, path),
          root.getIdentity(),
          stores,
          options.log(),
          nextSaltSeed.incrementAndGet(),
          openExecutor,
          opensStore);
    }
  }
}
