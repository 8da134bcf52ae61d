package io.rejoindb.store.rocks;

import io.rejoindb.store.RowCursor;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowRange;
import io.rejoindb.store.ScanOrder;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;
import org.rocksdb.Status;

/** A scan of RocksDB. It is bounded, so it never skips tombstones outside its range. */
final class RocksCursor implements RowCursor {
  private static final byte[] NO_BYTES = {};
  private static final RowRange ALL_ROWS =
      new RowRange(new RowKey(new byte[] {0}), new RowKey(new byte[] {(byte) 0xff}));

  private final Slice lowerBound;
  private final Slice upperBound;
  private final ReadOptions options;
  private final RocksIterator iterator;
  private final RowRange range;
  private final ScanOrder order;
  private boolean isStarted;
  private boolean hasHitSkipLimit;

  /** Creates a scan that owns {@code options}. */
  RocksCursor(RocksDB database, ReadOptions options, RowRange range, ScanOrder order) {
    this.range = range;
    this.order = order;
    lowerBound = new Slice(range.start().bytes());
    upperBound = new Slice(range.end().bytes());
    this.options = options.setIterateLowerBound(lowerBound).setIterateUpperBound(upperBound);
    iterator = database.newIterator(options);
  }

  /**
   * Opens a scan of {@code snapshot}, or of the latest state if that is null.
   *
   * @param maxSkippedCount the number of consecutive tombstones at which it gives up; 0 for none
   */
  static RocksCursor open(
      RocksDB database,
      @Nullable Snapshot snapshot,
      RowRange range,
      ScanOrder order,
      int maxSkippedCount) {
    ReadOptions options =
        new ReadOptions().setSnapshot(snapshot).setMaxSkippableInternalKeys(maxSkippedCount);
    return new RocksCursor(database, options, range, order);
  }

  /** Opens a scan of all rows that leaves the block cache alone. */
  static RowCursor openFullScan(RocksDB database, @Nullable Snapshot snapshot) {
    ReadOptions options = new ReadOptions().setSnapshot(snapshot).setFillCache(false);
    return new RocksCursor(database, options, ALL_ROWS, ScanOrder.ASCENDING);
  }

  @Override
  public boolean advance() {
    if (range.isEmpty()) {
      return false;
    }
    if (order == ScanOrder.ASCENDING) {
      if (isStarted) {
        iterator.next();
      } else {
        iterator.seekToFirst();
      }
    } else if (isStarted) {
      iterator.prev();
    } else {
      iterator.seekToLast();
    }
    isStarted = true;
    if (iterator.isValid()) {
      return true;
    }
    try {
      iterator.status();
      return false;
    } catch (RocksDBException failure) {
      hasHitSkipLimit = failure.getStatus().getCode() == Status.Code.Incomplete;
      if (hasHitSkipLimit) {
        return false;
      }
      throw RocksFailures.translateUnchecked(failure);
    }
  }

  /** Returns whether {@link #advance} gave up on tombstones before the end of the range. */
  boolean hasHitSkipLimit() {
    return hasHitSkipLimit;
  }

  @Override
  public RowKey getKey() {
    return new RowKey(iterator.key());
  }

  @Override
  public byte[] getValue() {
    return iterator.value();
  }

  @Override
  public int getValueLength() {
    return iterator.value(NO_BYTES);
  }

  @Override
  public byte[] getValuePrefix(int length) {
    byte[] prefix = new byte[length];
    iterator.value(prefix);
    return prefix;
  }

  @Override
  public void close() {
    iterator.close();
    options.close();
    lowerBound.close();
    upperBound.close();
  }
}
