package io.rejoindb.store.rocks;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.rocksdb.PerfLevel;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * Writes batches, and waits for the end of a write stop outside RocksDB. Inside, a writer would not
 * learn that the awaited flush has found the disk full, and would block until space is freed.
 */
final class BatchWriter implements AutoCloseable {
  /**
   * RocksDB's initial rate for slowed writes. It counts each batch for both attempts, which leaves
   * 16 MiB per second.
   */
  static final long DELAYED_BYTES_PER_SECOND = 32 << 20;

  private static final Duration RETRY_INTERVAL = Duration.ofMillis(1);
  private static final long NOT_STOPPED = Long.MAX_VALUE;

  private final RocksDB database;
  private final WriteOptions blockingOptions = new WriteOptions().setDisableWAL(true);
  private final WriteOptions immediateOptions =
      new WriteOptions().setDisableWAL(true).setNoSlowdown(true);

  /** The count of background errors when the present write stop was first seen. */
  private long errorCountAtStop = NOT_STOPPED;

  BatchWriter(RocksDB database) {
    this.database = database;
  }

  void writeBatch(WriteBatch batch) throws RocksDBException {
    // The level is that of the calling thread. By default it counts every comparison of keys.
    database.setPerfLevel(PerfLevel.DISABLE);
    while (!tryWriteBatch(batch)) {
      if (database.getLongProperty("rocksdb.is-write-stopped") == 0) {
        // Writes are only slowed, and the failed attempt has already replaced a full memtable.
        database.write(blockingOptions, batch);
        break;
      }
      checkCompactionErrors();
      LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
    }
    errorCountAtStop = NOT_STOPPED;
  }

  /**
   * Throws once background work has failed during this write stop. RocksDB repeats a compaction
   * that does not fit, and reports only other failures to the writer.
   */
  private void checkCompactionErrors() throws RocksDBException {
    long errorCount = database.getLongProperty("rocksdb.background-errors");
    errorCountAtStop = Math.min(errorCountAtStop, errorCount);
    if (errorCount > errorCountAtStop) {
      throw new RocksDBException(
          new Status(
              Status.Code.IOError,
              Status.SubCode.NoSpace,
              "writes wait for a compaction that does not fit"));
    }
  }

  /**
   * Throws the background error that stops writes, if there is one. Any thread may call it, and
   * must before a flush: RocksDB resumes only once no background job runs, and until then each
   * requested flush is a job that fails and sleeps for 1 s.
   */
  void checkWritable() throws RocksDBException {
    if (database.getLongProperty("rocksdb.background-errors") > 0) {
      // The Java API has no getter for the error.
      try (WriteBatch emptyBatch = new WriteBatch()) {
        var _ = tryWriteBatch(emptyBatch);
      }
    }
  }

  private boolean tryWriteBatch(WriteBatch batch) throws RocksDBException {
    try {
      database.write(immediateOptions, batch);
      return true;
    } catch (RocksDBException failure) {
      if (RocksFailures.hasCode(failure, Status.Code.Incomplete)) {
        return false;
      }
      throw failure;
    }
  }

  @Override
  public void close() {
    blockingOptions.close();
    immediateOptions.close();
  }
}
