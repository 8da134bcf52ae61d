package io.rejoindb.server.lifecycle;

import java.io.IOException;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * Decides what follows a read error, which may be transient and so gives up no data. After the
 * first one the volume is opened again. After the second it is opened without its store, so that a
 * snapshot replaces the store and the log. Nothing of this is durable: if the repair stalls, the
 * process exits, and the next one uses all data again. Confined to the main thread.
 */
final class ReadErrorRepair {
  /** A member without a store may keep the others from leading or committing. */
  private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(10);

  private static final int PERSISTENT_ERROR_COUNT = 2;

  private int errorCount;
  private long deadlineNanos;

  boolean shouldOpenStore() {
    return errorCount < PERSISTENT_ERROR_COUNT;
  }

  /** Counts an error, or throws if no snapshot can repair it. */
  void recordError(String detail, boolean hasStore, boolean hasLeader) throws IOException {
    if (!hasStore || !hasLeader) {
      throw new IOException(detail);
    }
    errorCount++;
  }

  void restartTimeout(long nowNanos) {
    deadlineNanos = nowNanos + PROGRESS_TIMEOUT.toNanos();
  }

  /**
   * Ends a repair once {@code volume} has a store. Throws if {@code isDiskFull}, since the unopened
   * store keeps its space, or if no useful image has been in transfer for too long.
   *
   * @param arePeersHealthy whether the group can wait for any image, since all other members vote
   */
  void checkProgress(
      Member.OpenVolume volume,
      boolean isDiskFull,
      boolean hasLeader,
      BooleanSupplier arePeersHealthy,
      long nowNanos)
      throws IOException {
    if (shouldOpenStore()) {
      return;
    }
    if (volume.hasStore()) {
      errorCount = 0;
    } else if (isDiskFull) {
      throw new IOException(
          "the volume has unreadable data, and no free space for a snapshot to replace it");
    } else if (hasLeader
        && (volume.isFetchingLaterImage()
            || (volume.isFetchingImage() && arePeersHealthy.getAsBoolean()))) {
      restartTimeout(nowNanos);
    } else if (nowNanos - deadlineNanos > 0) {
      throw new IOException(
          "the volume has unreadable data, and its group had no leader or no later snapshot for %d s"
              .formatted(PROGRESS_TIMEOUT.toSeconds()));
    }
  }
}
