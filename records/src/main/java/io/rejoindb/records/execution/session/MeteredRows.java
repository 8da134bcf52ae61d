package io.rejoindb.records.execution.session;

import io.rejoindb.store.ForwardingCursor;
import io.rejoindb.store.RowCursor;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowRange;
import io.rejoindb.store.RowReader;
import io.rejoindb.store.ScanOrder;
import io.rejoindb.store.SnapshotPin;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Measures the work of requests, and aborts one that exceeds its limit. Work is counted in bytes
 * instead of time, so that it is the same in every run. A MiB takes one to three milliseconds.
 */
public final class MeteredRows implements RowReader {
  public static final long NO_LIMIT = Long.MAX_VALUE / 2;

  private static final int LOOKUP_WORK_BYTES = 512;
  private static final int CURSOR_WORK_BYTES = 2048;

  private final RowReader rows;
  private final LongPredicate mustStop;
  private long workBytes;
  private long maxWorkBytes = NO_LIMIT;

  public MeteredRows(RowReader rows) {
    this(rows, _ -> false);
  }

  /** Work also exceeds the limit if {@code mustStop} is true for the new total in bytes. */
  public MeteredRows(RowReader rows, LongPredicate mustStop) {
    this.rows = rows;
    this.mustStop = mustStop;
  }

  @Override
  public long getWorkBytes() {
    return workBytes;
  }

  /** Makes reads throw a {@link WorkLimitException} after {@code byteCount} more work. */
  public MeteredRows limitWork(long byteCount) {
    maxWorkBytes = workBytes + byteCount;
    return this;
  }

  @Override
  public void countWork(long byteCount) {
    if (byteCount > maxWorkBytes - workBytes || mustStop.test(workBytes + byteCount)) {
      throw new WorkLimitException();
    }
    workBytes += byteCount;
  }

  @Override
  public byte @Nullable [] getValue(RowKey key) {
    byte[] value = rows.getValue(key);
    countWork(LOOKUP_WORK_BYTES + (value == null ? 0L : value.length) + key.bytes().length);
    return value;
  }

  @Override
  public void prefetchRows(List<RowKey> keys) {
    rows.prefetchRows(keys);
  }

  @Override
  public RowCursor openCursor(RowRange range, ScanOrder order) {
    countWork(CURSOR_WORK_BYTES);
    return new ForwardingCursor(rows.openCursor(range, order)) {
      @Override
      public boolean advance() {
        countWork(LOOKUP_WORK_BYTES);
        return super.advance();
      }

      @Override
      public byte[] getValue() {
        byte[] value = super.getValue();
        countWork(value.length);
        return value;
      }
    };
  }

  @Override
  public RowReader pinRows(List<RowRange> ranges, SnapshotPin pin) {
    return rows.pinRows(ranges, pin);
  }
}
