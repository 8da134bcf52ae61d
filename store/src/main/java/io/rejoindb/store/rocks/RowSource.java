package io.rejoindb.store.rocks;

import io.rejoindb.store.CacheMissException;
import io.rejoindb.store.RowCursor;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowRange;
import io.rejoindb.store.ScanOrder;
import io.rejoindb.store.cache.RowCache;
import io.rejoindb.store.entry.ChangeReader;
import java.util.Arrays;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Snapshot;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;

/** RocksDB with the two structures that speed up reading it. */
record RowSource(RocksDB database, RowCache cache, GapIndex gaps, ReadWatchdog watchdog) {
  /** Holds a chunk, or a record that is not in chunks. */
  private static final ThreadLocal<byte[]> VALUE_BUFFER =
      ThreadLocal.withInitial(() -> new byte[129 << 10]);

  /** Reads a row from the cache at {@code sequence}, or else from RocksDB at or after it. */
  byte @Nullable [] readValue(ReadOptions options, RowKey key, long sequence) {
    return cache.readThrough(key, sequence, missedKey -> readStoredValue(options, missedKey));
  }

  /** See {@link RowReader#getValue(RowKey, IntConsumer)}. {@code options} must have a snapshot. */
  byte @Nullable [] readValue(
      ReadOptions options, RowKey key, long sequence, IntConsumer lengthCheck) {
    return cache.readThrough(key, sequence, _ -> readCheckedValue(options, key, lengthCheck));
  }

  private byte @Nullable [] readCheckedValue(
      ReadOptions options, RowKey key, IntConsumer lengthCheck) {
    try {
      byte[] buffer = VALUE_BUFFER.get();
      int length = readInto(buffer, options, key);
      if (length <= buffer.length) {
        return length == RocksDB.NOT_FOUND ? null : Arrays.copyOf(buffer, length);
      }
      lengthCheck.accept(length);
      return readStoredValue(options, key);
    } catch (RocksDBException failure) {
      throw RocksFailures.translateUnchecked(failure);
    }
  }

  private int readInto(byte[] buffer, ReadOptions options, RowKey key) throws RocksDBException {
    ReadWatchdog.Reader reader = watchdog.beginRead();
    try {
      return database.get(options, key.bytes(), buffer);
    } finally {
      reader.endRead();
    }
  }

  private byte @Nullable [] readStoredValue(ReadOptions options, RowKey key) {
    ReadWatchdog.Reader reader = watchdog.beginRead();
    try {
      return database.get(options, key.bytes());
    } catch (RocksDBException failure) {
      if (failure.getStatus() != null && failure.getStatus().getCode() == Status.Code.Incomplete) {
        throw new CacheMissException();
      }
      throw RocksFailures.translateUnchecked(failure);
    } finally {
      reader.endRead();
    }
  }

  /** Opens a scan of {@code snapshot}, or of the latest state if that is null. */
  RowCursor openCursor(@Nullable Snapshot snapshot, RowRange range, ScanOrder order) {
    return new GapSkippingCursor(database, gaps, watchdog, snapshot, range, order);
  }

  /** Writes an encoded batch whose changes start at {@code offset}. Only one thread may write. */
  void writeBatch(BatchWriter writer, byte[] encoded, int offset) throws RocksDBException {

    cache.beginWrite(new ChangeReader(encoded, offset), database.getLatestSequenceNumber() + 1);
    try (WriteBatch batch = new WriteBatch(encoded)) {
      synchronized (gaps) {
        gaps.cutGaps(new ChangeReader(encoded, offset));
        writer.writeBatch(batch);
      }
    } catch (RocksDBException failure) {
      cache.clear();
      throw failure;
    }
  }
}
