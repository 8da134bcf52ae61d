package io.rejoindb.store.rocks;

import io.rejoindb.store.PinnedRows;
import io.rejoindb.store.RowCursor;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowRange;
import io.rejoindb.store.ScanOrder;
import io.rejoindb.store.StoreLease;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Snapshot;

/**
 * A RocksDB snapshot with a count of its users. It does not keep the store open, so each read needs
 * a lease. Its reads bypass the row cache, which one large reply would otherwise empty.
 */
final class SharedSnapshot implements PinnedRows {
  final Snapshot snapshot;
  final ReadOptions options;
  private final RocksStateStore store;
  private final RocksDB database;
  private final Set<SharedSnapshot> openSnapshots;
  private int userCount = 1;

  /** Takes a snapshot, which is in the thread-safe set {@code openSnapshots} until it is freed. */
  SharedSnapshot(RocksStateStore store, RocksDB database, Set<SharedSnapshot> openSnapshots) {
    this.store = store;
    this.database = database;
    this.openSnapshots = openSnapshots;
    snapshot = database.getSnapshot();
    options = new ReadOptions().setSnapshot(snapshot);
    openSnapshots.add(this);
  }

  @Override
  public byte @Nullable [] getValue(RowKey key) {
    try {
      return database.get(options, key.bytes());
    } catch (RocksDBException failure) {
      throw RocksFailures.translateUnchecked(failure);
    }
  }

  @Override
  public RowCursor openCursor(RowRange range, ScanOrder order) {
    return RocksCursor.open(database, snapshot, range, order, 0);
  }

  synchronized SharedSnapshot retain() {
    userCount++;
    return this;
  }

  @Override
  public @Nullable StoreLease tryLease() {
    return store.tryLease();
  }

  @Override
  public synchronized void release() {
    if (--userCount == 0) {
      free();
    }
  }

  /** Frees the snapshot whatever its users, who must have no lease. It may be repeated. */
  synchronized void free() {
    if (openSnapshots.contains(this)) {
      options.close();
      database.releaseSnapshot(snapshot);
      // Removed last, so that a closing store waits for this monitor.
      openSnapshots.remove(this);
    }
  }
}
