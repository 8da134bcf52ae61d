package io.rejoindb.store.files;

import java.util.concurrent.TimeUnit;
import org.rocksdb.Env;
import org.rocksdb.Options;
import org.rocksdb.RateLimiter;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileManager;

/**
 * Spreads the writes of flushes and compactions, and the deletion of their inputs, over time. At
 * full speed they fill the device's queue, and the log's syncs wait behind them. A deletion counts
 * because a file system that is mounted with {@code discard} sends it to the device. Thread-safe.
 */
public final class BackgroundIoPacer implements AutoCloseable {
  private static final long MIN_BYTES_PER_SECOND = 16 << 20;

  /** Above the write amplification of a large store, so that compaction keeps up. */
  private static final long WRITE_RATE_FACTOR = 32;

  /** From this write rate on the device is busy anyway, and pacing would only add syncs. */
  private static final long MAX_PACED_WRITE_RATE = 16 << 20;

  private static final long UNLIMITED_BYTES_PER_SECOND = 1L << 40;
  private static final long IMMEDIATE_DELETION = 0;
  private static final long REFILL_PERIOD_MICROS = TimeUnit.MILLISECONDS.toMicros(5);
  private static final long DELETION_CHUNK_BYTES = 1 << 20;

  /** Files are never deleted at once for their size: they are freed as fast as they are written. */
  private static final double MAX_TRASH_RATIO = 1;

  private final RateLimiter rateLimiter;
  private final SstFileManager fileManager;

  /** Paces the database that is opened with {@code options}, and must be closed after it. */
  public BackgroundIoPacer(Options options) throws RocksDBException {
    Env env = options.getEnv();
    fileManager =
        new SstFileManager(env, null, MIN_BYTES_PER_SECOND, MAX_TRASH_RATIO, DELETION_CHUNK_BYTES);
    rateLimiter = new RateLimiter(MIN_BYTES_PER_SECOND, REFILL_PERIOD_MICROS);
    options.setRateLimiter(rateLimiter).setSstFileManager(fileManager);
  }

  /** Adapts to the rate at which the store is written. */
  public void setWriteRate(long bytesPerSecond) {
    boolean isPaced = bytesPerSecond < MAX_PACED_WRITE_RATE;
    long pace = MIN_BYTES_PER_SECOND + WRITE_RATE_FACTOR * bytesPerSecond;
    rateLimiter.setBytesPerSecond(isPaced ? pace : UNLIMITED_BYTES_PER_SECOND);
    fileManager.setDeleteRateBytesPerSecond(isPaced ? pace : IMMEDIATE_DELETION);
  }

  /** Lifts the limits until the next {@link #setWriteRate}, for a flush that a caller waits for. */
  public void suspendPacing() {
    setWriteRate(MAX_PACED_WRITE_RATE);
  }

  @Override
  public void close() {
    rateLimiter.close();
    fileManager.close();
  }
}
