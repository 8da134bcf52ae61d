package io.rejoindb.records.execution.write;

import io.rejoindb.records.execution.session.WorkLimitException;
import io.rejoindb.records.row.ChunkedValue;
import io.rejoindb.store.ForwardingCursor;
import io.rejoindb.store.RowCursor;
import io.rejoindb.store.RowFamily;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowRange;
import io.rejoindb.store.RowReader;
import io.rejoindb.store.ScanOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads a snapshot for one task of a fetch, and records the results in {@link FetchedRows}. It
 * counts the bytes that those retain, and throws a {@link WorkLimitException} instead of retaining
 * a row beyond its limit.
 */
final class FetchRecorder implements RowReader {
  private static final int ROW_OVERHEAD_BYTES = 128;

  /** A scan records a longer value only if it is read, and otherwise {@link #PREFIX_BYTES}. */
  private static final int MAX_SCANNED_VALUE_BYTES = 4 << 10;

  /** Covers the header of a record. */
  private static final int PREFIX_BYTES = 32;

  private final FetchedRows rows;
  private final RowReader snapshot;
  private final Semaphore tokenReadPermits;
  private final LargeTokenRows largeTokenRows;
  private long remainingBytes;

  /**
   * Creates a recorder that retains at most {@code maxBytes}.
   *
   * @param tokenReadPermits limits the concurrent reads of token rows. RocksDB loads a row into
   *     native memory before it reports its length, and such a row may hold a reply of 20 MiB.
   */
  FetchRecorder(
      FetchedRows rows,
      RowReader snapshot,
      long maxBytes,
      Semaphore tokenReadPermits,
      LargeTokenRows largeTokenRows) {
    this.largeTokenRows = largeTokenRows;
    this.rows = rows;
    this.snapshot = snapshot;
    this.tokenReadPermits = tokenReadPermits;
    remainingBytes = maxBytes;
  }

  @Override
  public byte @Nullable [] getValue(RowKey key) {
    if (!rows.hasValue(key)) {
      byte[] value = runRead(key, () -> readValue(key));
      countRow(key, value == null ? 0 : value.length);
      rows.putValue(key, value);
      if (value != null) {
        snapshot.admitRow(key, value);
      }
    }
    return rows.getValue(key, snapshot);
  }

  @Override
  public RowCursor openCursor(RowRange range, ScanOrder order) {
    return new RecordingCursor(range, order);
  }

  private byte @Nullable [] readValue(RowKey key) {
    checkRemainingBytes(largeTokenRows.getLength(key));
    return snapshot.getValue(
        key,
        length -> {
          if (length > remainingBytes && ChunkedValue.isLarge(length)) {
            largeTokenRows.recordLength(key, length);
          }
          checkRemainingBytes(length);
        });
  }

  private <T extends @Nullable Object> T runRead(RowKey key, Supplier<T> read) {
    if (key.bytes()[0] != RowFamily.TOKEN.getPrefix()) {
      return read.get();
    }
    tokenReadPermits.acquireUninterruptibly();
    try {
      return read.get();
    } finally {
      tokenReadPermits.release();
    }
  }

  private void countRow(RowKey key, int valueLength) {
    long rowBytes = (long) ROW_OVERHEAD_BYTES + key.bytes().length + valueLength;
    checkRemainingBytes(rowBytes);
    remainingBytes -= rowBytes;
  }

  private void checkRemainingBytes(long byteCount) {
    if (byteCount > remainingBytes) {
      throw new WorkLimitException();
    }
  }

  private final class RecordingCursor extends ForwardingCursor {
    private final RowRange range;
    private final ScanOrder order;
    private final List<FetchedRows.ScannedRow> scannedRows = new ArrayList<>();
    private boolean isComplete;

    RecordingCursor(RowRange range, ScanOrder order) {
      super(snapshot.openCursor(range, order));
      this.range = range;
      this.order = order;
    }

    @Override
    public boolean advance() {
      isComplete = !runRead(range.start(), super::advance);
      if (!isComplete) {
        RowKey key = getKey();
        int length = getValueLength();
        boolean isWhole = length <= MAX_SCANNED_VALUE_BYTES;
        countRow(key, isWhole ? length : PREFIX_BYTES);
        byte[] prefix =
            isWhole ? super.getValue() : Arrays.copyOf(getValuePrefix(PREFIX_BYTES), PREFIX_BYTES);
        scannedRows.add(new FetchedRows.ScannedRow(key, length, prefix));
      }
      return !isComplete;
    }

    @Override
    public byte[] getValue() {
      FetchedRows.ScannedRow row = scannedRows.getLast();
      byte[] value = rows.findValue(row);
      if (value == null) {
        countRow(row.key(), row.valueLength());
        value = super.getValue();
        rows.putValue(row.key(), value);
      }
      return value;
    }

    @Override
    public void close() {
      super.close();
      rows.putScan(range, order, scannedRows, isComplete);
    }
  }
}
