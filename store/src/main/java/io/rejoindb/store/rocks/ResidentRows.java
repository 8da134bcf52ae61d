package io.rejoindb.store.rocks;

import io.rejoindb.store.CacheMissException;
import io.rejoindb.store.ForwardingCursor;
import io.rejoindb.store.PinnedRows;
import io.rejoindb.store.RowCursor;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowRange;
import io.rejoindb.store.RowReader;
import io.rejoindb.store.ScanOrder;
import io.rejoindb.store.SnapshotPin;
import io.rejoindb.store.StoreLease;
import io.rejoindb.store.state.RowView;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.ReadTier;

/** The latest rows, as far as they are in the row cache, the memtables or the block cache. */
final class ResidentRows implements RowView {
  /** A scan that meets this many consecutive tombstones counts as a miss. */
  private static final int MAX_SKIPPED_COUNT = 1024;

  private final RowSource source;
  private final ReadOptions options;
  private final LongSupplier visibleSequence;
  private final Supplier<PinnedRows> snapshotFactory;
  private final StoreLease lease;

  /** {@code options} come from {@link #createOptions}, and stay the caller's. */
  ResidentRows(
      RowSource source,
      ReadOptions options,
      LongSupplier visibleSequence,
      Supplier<PinnedRows> snapshotFactory,
      StoreLease lease) {
    this.snapshotFactory = snapshotFactory;
    this.source = source;
    this.options = options;
    this.visibleSequence = visibleSequence;
    this.lease = lease;
  }

  static ReadOptions createOptions() {
    return new ReadOptions()
        .setReadTier(ReadTier.BLOCK_CACHE_TIER)
        .setMaxSkippableInternalKeys(MAX_SKIPPED_COUNT);
  }

  @Override
  public byte @Nullable [] getValue(RowKey key) {
    return source.readValue(options, key, visibleSequence.getAsLong());
  }

  @Override
  public RowCursor openCursor(RowRange range, ScanOrder order) {
    RocksCursor rows = new RocksCursor(source.database(), createOptions(), range, order);
    return new ForwardingCursor(rows) {
      @Override
      public boolean advance() {
        boolean hasRow = rows.advance();
        // RocksDB reports a missing block with the same status as the limit on tombstones.
        if (rows.hasHitSkipLimit()) {
          throw new CacheMissException();
        }
        return hasRow;
      }
    };
  }

  @Override
  public RowReader pinRows(List<RowRange> ranges, SnapshotPin pin) {
    return pin.pinSnapshot(snapshotFactory);
  }

  @Override
  public void close() {
    lease.close();
  }
}
