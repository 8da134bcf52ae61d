package io.rejoindb.store.rocks;

import static java.util.Objects.requireNonNull;

import io.rejoindb.store.RowCursor;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowRange;
import io.rejoindb.store.ScanOrder;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDB;
import org.rocksdb.Snapshot;

/**
 * A scan that jumps over known runs of tombstones, and reports new ones to the {@link GapIndex}.
 */
final class GapSkippingCursor implements RowCursor {
  /** Stepping over this many tombstones costs about as much as measuring a gap. */
  private static final int MAX_SKIPPED_COUNT = 128;

  private final RocksDB database;
  private final GapIndex gaps;
  private final ReadWatchdog watchdog;
  private final @Nullable Snapshot snapshot;
  private final long sequence;
  private final ScanOrder order;
  private RowRange remaining;
  private @Nullable RocksCursor rows;
  private @Nullable RowKey key;

  /** Whether {@code rows} steps over any number of tombstones. It then yields only one row. */
  private boolean isUnlimited;

  /** Creates a scan of {@code snapshot}, or of the latest state if that is null. */
  GapSkippingCursor(
      RocksDB database,
      GapIndex gaps,
      ReadWatchdog watchdog,
      @Nullable Snapshot snapshot,
      RowRange range,
      ScanOrder order) {
    this.database = database;
    this.gaps = gaps;
    this.watchdog = watchdog;
    this.snapshot = snapshot;
    this.order = order;
    sequence = snapshot == null ? Long.MAX_VALUE : snapshot.getSequenceNumber();
    remaining = range;
  }

  @Override
  public boolean advance() {
    RocksCursor current = rows;
    if (current != null && !isUnlimited) {
      boolean hasRow = advanceIn(current);
      if (!current.hasHitSkipLimit()) {
        return hasRow;
      }
    }
    if (key != null) {
      remaining = remaining.skipPast(new RowRange(key, key.getSuccessor()), order);
    }
    return seekNextRow();
  }

  private boolean seekNextRow() {
    while (true) {
      remaining = gaps.skipGaps(remaining, order, sequence);
      RocksCursor limited = reopen(remaining, MAX_SKIPPED_COUNT);
      boolean hasRow = advanceIn(limited);
      if (!limited.hasHitSkipLimit()) {
        return hasRow;
      }
      gaps.measureGap(remaining, order);
      remaining = gaps.skipGaps(remaining, order, sequence);
      RowRange segment = gaps.limitToNextGap(remaining, order);
      if (advanceIn(reopen(segment, 0))) {
        return true;
      }
      remaining = remaining.skipPast(segment, order);
    }
  }

  private boolean advanceIn(RocksCursor cursor) {
    boolean hasRow = isUnlimited ? cursor.advance() : advanceWithWatchdog(cursor);
    key = hasRow ? cursor.getKey() : key;
    return hasRow;
  }

  private boolean advanceWithWatchdog(RocksCursor cursor) {
    ReadWatchdog.Reader reader = watchdog.beginRead();
    try {
      return cursor.advance();
    } finally {
      reader.endRead();
    }
  }

  private RocksCursor reopen(RowRange range, int maxSkippedCount) {
    close();
    isUnlimited = maxSkippedCount == 0;
    rows = RocksCursor.open(database, snapshot, range, order, maxSkippedCount);
    return rows;
  }

  @Override
  public RowKey getKey() {
    return requireNonNull(key);
  }

  @Override
  public byte[] getValue() {
    return requireNonNull(rows).getValue();
  }

  @Override
  public int getValueLength() {
    return requireNonNull(rows).getValueLength();
  }

  @Override
  public byte[] getValuePrefix(int length) {
    return requireNonNull(rows).getValuePrefix(length);
  }

  @Override
  public void close() {
    if (rows != null) {
      rows.close();
      rows = null;
    }
  }
}
