package io.rejoindb.store.rocks;

import io.rejoindb.consensus.model.DataEntry;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.storage.state.AppliedState;
import io.rejoindb.store.MetadataRow;
import io.rejoindb.store.RowFamily;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.cache.RowCache;
import io.rejoindb.store.entry.EntryPayload;
import io.rejoindb.store.entry.RowChange;
import io.rejoindb.store.state.AppliedStateRow;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.FlushOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** Gives each test a store without a row cache, and the database under it. */
public abstract class RocksStoreFixture {
  @TempDir Path directory;
  protected RocksDB database;
  protected RocksStateStore store;

  @BeforeEach
  protected void openStore() throws RocksDBException {
    RocksDB.loadLibrary();
    RocksOptions options = new RocksOptions(MemoryPlan.OFFLINE);
    options.addPacer();
    database = RocksDB.open(options.getOptions(), directory.toString());
    AppliedStateRow row = new AppliedStateRow(GroupFormat.INITIAL, AppliedState.EMPTY);
    store =
        new RocksStateStore(
            directory::resolve,
            database,
            options,
            row,
            new RowCache(0),
            RocksStoreFactory.OFFLINE_LISTENER);
  }

  @AfterEach
  protected void closeStore() {
    store.close();
  }

  protected static RowKey createKey(int id) {
    return RowKey.of(RowFamily.RECORD.allocateKey(Integer.BYTES).putInt(id));
  }

  protected final void flushMemtable() throws RocksDBException {
    try (FlushOptions options = new FlushOptions()) {
      database.flush(options);
    }
  }

  final LogEntry applyChanges(List<RowChange> changes) throws IOException {
    return applyPayload(EntryPayload.encodeChanges(GroupFormat.LATEST, changes));
  }

  final void applyKeyCount(long keyCount) throws IOException {
    byte[] row = ByteBuffer.allocate(Long.BYTES).putLong(keyCount).array();
    applyChanges(List.of(RowChange.put(MetadataRow.KEYSPACE.createKey(), row)));
  }

  /** Deletes the rows whose id is below {@code rowCount}. */
  final void deleteRows(int rowCount) throws IOException {
    applyChanges(
        IntStream.range(0, rowCount).mapToObj(id -> RowChange.delete(createKey(id))).toList());
  }

  protected final LogEntry applyPayload(byte[] payload) throws IOException {
    LogEntry entry =
        new DataEntry(new LogPosition(new Term(1), store.getAppliedIndex().next()), payload);
    store.apply(List.of(entry));
    return entry;
  }
}
