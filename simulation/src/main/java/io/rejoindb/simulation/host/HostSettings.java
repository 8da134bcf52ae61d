package io.rejoindb.simulation.host;

import static io.rejoindb.simulation.kernel.EventLoop.MICROSECOND;
import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;
import static io.rejoindb.simulation.kernel.EventLoop.SECOND;

import io.rejoindb.consensus.model.Timing;
import io.rejoindb.storage.StorageOptions;
import io.rejoindb.storage.log.LogOptions;

/**
 * What all processes of a run have in common. Times are in nanoseconds.
 *
 * @param maxDiskLatency the longest time that a healthy disk takes for one storage request
 * @param batchingProbability the chance that an event waits for others to share its pass
 * @param encodesMessages whether every message passes through the wire codec
 * @param watermarkTimeoutProbability the chance that no other group answers a coordinator; 1 stands
 *     for a cluster without other groups
 */
public record HostSettings(
    Timing timing,
    StorageOptions storage,
    long maxStartupTime,
    long maxDiskLatency,
    double batchingProbability,
    boolean encodesMessages,
    double watermarkTimeoutProbability) {
  static final long MAX_BATCHING_DELAY = 500 * MICROSECOND;
  static final long MAX_TIMER_DELAY = 3_600 * SECOND;

  /** How often a process tries again to lock its volume, or to write to a full disk. */
  static final long RETRY_INTERVAL = 100 * MILLISECOND;

  /** Returns options with small segments, so that a few dozen entries lead to compaction. */
  public static StorageOptions createStorageOptions(int retainedBytes) {
    return createStorageOptions(retainedBytes, 1, 256);
  }

  /** Like {@link #createStorageOptions(int)}, for entries that are {@code scale} times as large. */
  public static StorageOptions createStorageOptions(
      int unscaledRetainedBytes, int scale, int imageChunkBytes) {
    LogOptions log = new LogOptions(512, 4_096 * scale, 8_192 * scale, 4_096 * scale);
    long retainedBytes = (long) unscaledRetainedBytes * scale;
    return new StorageOptions(
        log, retainedBytes, retainedBytes, 4 * retainedBytes, retainedBytes, imageChunkBytes);
  }
}
