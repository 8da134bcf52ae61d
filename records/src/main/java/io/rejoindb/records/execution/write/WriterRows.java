package io.rejoindb.records.execution.write;

import static java.util.Objects.requireNonNull;

import io.rejoindb.store.CacheMissException;
import io.rejoindb.store.ForwardingCursor;
import io.rejoindb.store.RowCursor;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowRange;
import io.rejoindb.store.RowReader;
import io.rejoindb.store.ScanOrder;
import io.rejoindb.store.SnapshotPin;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The stored rows under the writer's overlay: those fetched for the current connection, or else
 * those that the store has in memory. It remembers which read missed.
 */
final class WriterRows implements RowReader {
  private @Nullable RowReader stored;
  private @Nullable FetchedRows fetched;
  private @Nullable MissedRead missedRead;

  void setStoredRows(@Nullable RowReader rows) {
    stored = rows;
  }

  void setFetchedRows(@Nullable FetchedRows rows) {
    fetched = rows;
  }

  /** Returns the read that missed last. */
  MissedRead getMissedRead() {
    return requireNonNull(missedRead);
  }

  @Override
  public byte @Nullable [] getValue(RowKey key) {
    try {
      return fetched == null
          ? getStoredRows().getValue(key)
          : fetched.getValue(key, getStoredRows());
    } catch (CacheMissException miss) {
      missedRead = new MissedRead.Lookup(key);
      throw miss;
    }
  }

  @Override
  public RowCursor openCursor(RowRange range, ScanOrder order) {
    RowCursor cursor =
        fetched == null
            ? getStoredRows().openCursor(range, order)
            : fetched.openCursor(range, order, getStoredRows());
    return new ForwardingCursor(cursor) {
      private long rowCount;

      @Override
      public boolean advance() {
        try {
          rowCount++;
          return super.advance();
        } catch (CacheMissException miss) {
          missedRead = new MissedRead.Scan(range, order, rowCount, null);
          throw miss;
        }
      }

      @Override
      public byte[] getValue() {
        return readValue(super::getValue);
      }

      @Override
      public byte[] getValuePrefix(int length) {
        return readValue(() -> super.getValuePrefix(length));
      }

      private byte[] readValue(Supplier<byte[]> read) {
        try {
          return read.get();
        } catch (CacheMissException miss) {
          missedRead = new MissedRead.Scan(range, order, rowCount, getKey());
          throw miss;
        }
      }
    };
  }

  @Override
  public RowReader pinRows(List<RowRange> ranges, SnapshotPin pin) {
    return getStoredRows().pinRows(ranges, pin);
  }

  private RowReader getStoredRows() {
    return requireNonNull(stored, "the store is read outside a pass");
  }
}
