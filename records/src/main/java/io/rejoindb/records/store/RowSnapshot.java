package io.rejoindb.records.store;

import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Snapshot;

/** The applied state at one moment. Reads may block on the disk. It keeps the store open. */
public final class RowSnapshot implements RowReader, AutoCloseable {
  private final RocksDB database;
  private final RowCache cache;
  private final StoreLease lease;
  private final Snapshot snapshot;
  private final ReadOptions options;
  private final long sequence;

  RowSnapshot(RocksDB database, RowCache cache, StoreLease lease) {
    this.database = database;
    this.cache = cache;
    this.lease = lease;
    snapshot = database.getSnapshot();
    sequence = snapshot.getSequenceNumber();
    options = new ReadOptions().setSnapshot(snapshot);
  }

  long getSequence() {
    return sequence;
  }

  @Override
  public byte @Nullable [] getValue(RowKey key) {
    return readThroughCache(database, options, cache, key, sequence);
  }

  @Override
  public RowCursor openCursor(RowRange range, ScanOrder order) {
    return RocksCursor.open(database, snapshot, range, order);
  }

  @Override
  public void close() {
    options.close();
    database.releaseSnapshot(snapshot);
    lease.close();
  }

  /** Reads a row from the cache at {@code sequence}, or else from RocksDB at or after it. */
  static byte @Nullable [] readThroughCache(
      RocksDB database, ReadOptions options, RowCache cache, RowKey key, long sequence) {
    RowCache.Version cached = cache.findVersion(key, sequence);
    if (cached != null) {
      return cached.value();
    }
    try {
      byte[] value = database.get(options, key.bytes());
      cache.offerValue(key, value, sequence);
      return value;
    } catch (RocksDBException failure) {
      throw RocksFailures.translateUnchecked(failure);
    }
  }
}
