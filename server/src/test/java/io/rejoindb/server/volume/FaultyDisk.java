package io.rejoindb.server.volume;

import io.rejoindb.platform.disk.Disk;
import io.rejoindb.platform.disk.Disk.OpenMode;
import io.rejoindb.platform.disk.DiskFile;
import io.rejoindb.platform.disk.DiskFullException;
import io.rejoindb.platform.disk.LocalDisk;
import io.rejoindb.storage.state.AppliedState;
import io.rejoindb.storage.state.StateStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A local disk whose files can refuse to grow, fail a sync, or hold a sync back. */
final class FaultyDisk implements Disk {
  volatile boolean full;
  volatile boolean rejectsApplies;
  volatile StorageSupervisor.Operation beforeApply = () -> {};
  volatile boolean failingSyncs;
  volatile LongSupplier availableBytes = () -> Long.MAX_VALUE;
  volatile CompletableFuture<Void> syncGate = CompletableFuture.completedFuture(null);
  volatile CompletableFuture<Void> checkpointGate = CompletableFuture.completedFuture(null);

  /** The prefix of the paths whose damage the page cache hides until their eviction. */
  volatile @Nullable String damagedPathPrefix;

  private final LocalDisk disk;

  FaultyDisk(LocalDisk disk) {
    this.disk = disk;
  }

  /** RocksDB needs the local disk itself. */
  StateStore.Factory adaptStores(StateStore.Factory stores) {
    return new StateStore.Factory() {
      @Override
      public StateStore open(Disk ignored, String directory) throws IOException {
        return new FaultyStore(
            stores.open(disk, directory),
            () -> {
              beforeApply.run();
              if (rejectsApplies) {
                throw new DiskFullException("store");
              }
            });
      }

      @Override
      public AppliedState verify(Disk ignored, String directory) throws IOException {
        checkpointGate.join();
        return stores.verify(disk, directory);
      }

      @Override
      public AppliedState verifyExcept(Disk ignored, String directory, Predicate<String> isExcluded)
          throws IOException {
        checkpointGate.join();
        return stores.verifyExcept(disk, directory, isExcluded);
      }

      @Override
      public boolean isMetadataFile(String name) {
        return stores.isMetadataFile(name);
      }

      @Override
      public void verifyFile(Disk ignored, String path) throws IOException {
        stores.verifyFile(disk, path);
      }
    };
  }

  @Override
  public DiskFile open(String path, OpenMode mode) throws IOException {
    DiskFile file = disk.open(path, mode);
    return new DiskFile() {
      @Override
      public long size() throws IOException {
        return file.size();
      }

      @Override
      public void read(ByteBuffer destination, long offset) throws IOException {
        file.read(destination, offset);
      }

      @Override
      public void write(ByteBuffer source, long offset) throws IOException {
        if (full && offset + source.remaining() > file.size()) {
          throw new DiskFullException(path);
        }
        file.write(source, offset);
      }

      @Override
      public void truncate(long length) throws IOException {
        file.truncate(length);
      }

      @Override
      public void sync() throws IOException {
        syncGate.join();
        if (failingSyncs) {
          throw new IOException("injected sync failure");
        }
        file.sync();
      }

      @Override
      public void close() throws IOException {
        file.close();
      }
    };
  }

  @Override
  public void evictFromPageCache(String path) throws IOException {
    String prefix = damagedPathPrefix;
    if (prefix != null && path.startsWith(prefix)) {
      damagedPathPrefix = null;
      try (DiskFile file = disk.open(path, OpenMode.WRITE)) {
        file.write(ByteBuffer.allocate(4).putInt(0, 0x01234567), 0);
      }
    }
    disk.evictFromPageCache(path);
  }

  @Override
  public List<String> list(String directory) throws IOException {
    return disk.list(directory);
  }

  @Override
  public long getAvailableBytes() {
    return availableBytes.getAsLong();
  }

  @Override
  public boolean isDirectory(String path) throws IOException {
    return disk.isDirectory(path);
  }

  @Override
  public void createDirectory(String path) throws IOException {
    disk.createDirectory(path);
  }

  @Override
  public void rename(String from, String to) throws IOException {
    disk.rename(from, to);
  }

  @Override
  public void delete(String path) throws IOException {
    disk.delete(path);
  }

  @Override
  public void syncDirectory(String directory) throws IOException {
    disk.syncDirectory(directory);
  }
}
