package io.rejoindb.store.rocks;

import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.platform.disk.CorruptDataException;
import io.rejoindb.platform.disk.DescriptorBudget;
import io.rejoindb.platform.disk.Disk;
import io.rejoindb.platform.disk.DiskFile;
import io.rejoindb.platform.disk.DiskFullException;
import io.rejoindb.platform.disk.LocalDisk;
import io.rejoindb.storage.state.AppliedState;
import io.rejoindb.storage.state.StateStore;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.cache.RowCache;
import io.rejoindb.store.entry.EntryPayload;
import io.rejoindb.store.files.BlobFileVerifier;
import io.rejoindb.store.files.LiveFiles;
import io.rejoindb.store.files.TornManifest;
import io.rejoindb.store.state.AppliedStateRow;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;

/** Opens and checks RocksDB stores on a {@link LocalDisk}. */
public final class RocksStoreFactory implements StateStore.Factory {
  static final StoreListener OFFLINE_LISTENER =
      new StoreListener() {
        @Override
        public void onOpened(RocksStateStore store) {}

        @Override
        public void onApplied() {}

        @Override
        public void onClosing() {}

        @Override
        public void onFailure(RuntimeException failure) {
          throw failure;
        }
      };

  private static final int SPACE_PROBE_BYTES = 1 << 20;

  private final MemoryPlan memory;
  private final GroupFormat emptyStoreFormat;
  private final StoreListener listener;

  public RocksStoreFactory(
      MemoryPlan memory, GroupFormat emptyStoreFormat, StoreListener listener) {
    this.emptyStoreFormat = emptyStoreFormat;
    this.memory = memory;
    this.listener = listener;
  }

  /** Creates a factory for tools that open or verify a store but serve no clients from it. */
  public static RocksStoreFactory createOffline() {
    return new RocksStoreFactory(MemoryPlan.OFFLINE, GroupFormat.INITIAL, OFFLINE_LISTENER);
  }

  /** Does the one-time work of the first {@link #open} ahead of it. */
  public static void loadLibrary() {
    RocksDB.loadLibrary();
  }

  @Override
  public StateStore open(Disk disk, String directory) throws IOException {
    RocksDB.loadLibrary();
    hasDatabase(disk, directory);
    LocalDisk localDisk = (LocalDisk) disk;
    try {
      return open(new RocksOptions(memory), localDisk::resolve, directory);
    } catch (CorruptDataException corruption) {
      requireTornManifest(localDisk.resolve(directory), corruption).truncateFile();
      return open(new RocksOptions(memory), localDisk::resolve, directory);
    } catch (IOException failure) {
      if (!RocksFailures.isUnclassified(failure)) {
        throw failure;
      }
      // RocksDB has no code for a lack of space in its OPTIONS file. If there is space now, it may
      // have been freed since the failure.
      probeFreeSpace(disk, Disk.join(directory, "space-probe"));
      return open(new RocksOptions(memory), localDisk::resolve, directory);
    }
  }

  /** Throws {@link DiskFullException} unless a temporary file fits at {@code path}. */
  private static void probeFreeSpace(Disk disk, String path) throws IOException {
    try (DiskFile file = disk.open(path, Disk.OpenMode.DIRECT_WRITE)) {
      file.write(ByteBuffer.allocate(SPACE_PROBE_BYTES), 0);
    } finally {
      disk.delete(path);
    }
  }

  /** Opens an empty store in RocksDB's in-memory file system. */
  public StateStore openInMemory() throws IOException {
    RocksDB.loadLibrary();
    return open(RocksOptions.createInMemory(memory), Path.of("/")::resolve, "store");
  }

  private StateStore open(
      RocksOptions options, Function<String, Path> pathResolver, String directory)
      throws IOException {
    RocksDB database = null;
    RocksStateStore store = null;
    try (ReadOptions readOptions = new ReadOptions()) {
      options.setOpenFileLimit(DescriptorBudget.readCurrent().getStoreFileCount());
      options.addPacer();
      database = RocksDB.open(options.getOptions(), pathResolver.apply(directory).toString());
      AppliedStateRow state = AppliedStateRow.read(database, readOptions);
      RocksStateStore opened =
          new RocksStateStore(
              pathResolver,
              database,
              options,
              state,
              new RowCache(memory.rowCacheBytes()),
              listener);
      if (state.state().equals(AppliedState.EMPTY) && !state.format().isAtLeast(emptyStoreFormat)) {
        opened.initializeFormat(emptyStoreFormat);
      }
      opened.validateRows(true);
      opened.startCompactor();
      store = opened;
    } catch (RocksDBException failure) {
      throw RocksFailures.translate(failure);
    } finally {
      if (store == null) {
        if (database != null) {
          database.close();
        }
        options.close();
      }
    }
    listener.onOpened(store);
    return store;
  }

  @Override
  public AppliedState verify(Disk disk, String directory) throws IOException {
    return verifyExcept(disk, directory, _ -> false);
  }

  @Override
  public AppliedState verifyExcept(Disk disk, String directory, Predicate<String> isExcluded)
      throws IOException {
    if (!hasDatabase(disk, directory)) {
      return AppliedState.EMPTY;
    }
    return readDatabase(
        (LocalDisk) disk,
        directory,
        database -> {
          for (String name : LiveFiles.listNames(database)) {
            if (!isExcluded.test(name)) {
              verifyFile(disk, Disk.join(directory, name));
            }
          }
          return readAppliedState(database);
        });
  }

  @Override
  public @Nullable AppliedState checkBeforeOpen(Disk disk, String directory) throws IOException {
    if (!hasDatabase(disk, directory)) {
      return null;
    }
    return readDatabase(
            (LocalDisk) disk,
            directory,
            database -> {
              LiveFiles.checkSizes(database);
              Set<String> liveNames = Set.copyOf(LiveFiles.listNames(database));
              return disk.list(directory).stream()
                      .filter(LiveFiles::isDataFile)
                      .allMatch(liveNames::contains)
                  ? Optional.<AppliedState>empty()
                  : Optional.of(readAppliedState(database));
            })
        .orElse(null);
  }

  private static AppliedState readAppliedState(RocksDB database)
      throws IOException, RocksDBException {
    try (ReadOptions readOptions = new ReadOptions()) {
      return AppliedStateRow.read(database, readOptions).state();
    }
  }

  @Override
  public GroupFormat readFormat(List<LogEntry> entries) {
    return EntryPayload.readHighestFormat(entries);
  }

  @Override
  public GroupFormat readFormat(Disk disk, String directory) throws IOException {
    return AppliedStateRow.decodeFormat(
        hasDatabase(disk, directory)
            ? readRow((LocalDisk) disk, directory, AppliedStateRow.KEY)
            : null);
  }

  /** Returns a row of the closed store in {@code directory}, which it does not modify. */
  public static byte @Nullable [] readRow(LocalDisk disk, String directory, RowKey key)
      throws IOException {
    return readDatabase(disk, directory, database -> Optional.ofNullable(database.get(key.bytes())))
        .orElse(null);
  }

  private interface DatabaseReader<T> {
    T readResult(RocksDB database) throws IOException, RocksDBException;
  }

  /** Opens the closed store in {@code directory} read-only for {@code reader}. */
  private static <T> T readDatabase(LocalDisk disk, String directory, DatabaseReader<T> reader)
      throws IOException {
    Path path = disk.resolve(directory);
    try {
      return readDatabase(path, reader);
    } catch (CorruptDataException corruption) {
      TornManifest manifest = requireTornManifest(path, corruption);
      Path linkDirectory = Files.createTempDirectory("rejoindb-store-");
      try {
        manifest.linkRepairedStore(linkDirectory);
        return readDatabase(linkDirectory, reader);
      } finally {
        TornManifest.deleteLinkedStore(linkDirectory);
      }
    }
  }

  /** Throws {@code corruption} unless a torn manifest can explain it. */
  private static TornManifest requireTornManifest(Path path, CorruptDataException corruption)
      throws IOException {
    TornManifest manifest = TornManifest.find(path);
    if (manifest == null) {
      throw corruption;
    }
    return manifest;
  }

  private static <T> T readDatabase(Path path, DatabaseReader<T> reader) throws IOException {
    RocksDB.loadLibrary();
    try (RocksOptions options = new RocksOptions(MemoryPlan.OFFLINE);
        RocksDB database = RocksDB.openReadOnly(options.getOptions(), path.toString())) {
      return reader.readResult(database);
    } catch (RocksDBException failure) {
      throw RocksFailures.translate(failure);
    }
  }

  /** Leaves the page cache alone. Opening the store checks the files of other types. */
  @Override
  public void verifyFile(Disk disk, String path) throws IOException {
    if (path.endsWith(".blob")) {
      BlobFileVerifier.verifyFile(disk, path);
    } else if (path.endsWith(".sst")) {
      verifyTable((LocalDisk) disk, path);
    }
  }

  @Override
  public boolean isMetadataFile(String name) {
    return name.equals("CURRENT") || name.startsWith("MANIFEST-");
  }

  private static void verifyTable(LocalDisk disk, String path) throws IOException {
    RocksDB.loadLibrary();
    try (RocksOptions options = new RocksOptions(MemoryPlan.OFFLINE);
        SstFileReader reader =
            new SstFileReader(
                options.getOptions().setUseDirectReads(disk.allowsDirectReads(path)))) {
      reader.open(disk.resolve(path).toString());
      reader.verifyChecksum();
    } catch (RocksDBException failure) {
      throw RocksFailures.translate(failure);
    }
  }

  /** Throws if only data files are left, which RocksDB would replace by an empty database. */
  private static boolean hasDatabase(Disk disk, String directory) throws IOException {
    List<String> names = disk.list(directory);
    if (names.contains("CURRENT")) {
      return true;
    }
    if (names.stream().anyMatch(LiveFiles::isDataFile)) {
      throw new CorruptDataException("record store: " + directory + "/CURRENT is missing");
    }
    return false;
  }
}
