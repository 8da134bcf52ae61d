package io.rejoindb.server.lifecycle;

import java.io.IOException;
import java.time.Duration;

/**
 * Decides what follows a read error, which may be transient and so gives up no data. After the
 * first one the volume is opened again. After the second it is opened without its store, so that a
 * snapshot replaces the store and the log. Nothing of this is durable: if the group has no leader,
 * the process exits, and the next one uses all data again. Confined to the main thread.
 */
final class ReadErrorRepair {
  /** A member without a store cannot lead, and its log may keep the others from leading. */
  private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(10);

  private static final int PERSISTENT_ERROR_COUNT = 2;

  private int errorCount;
  private long leaderDeadlineNanos;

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

  void restartLeaderTimeout() {
    leaderDeadlineNanos = System.nanoTime() + LEADER_TIMEOUT.toNanos();
  }

  /**
   * Ends a repair once {@code hasStore}, or throws if it has been without a leader for too long.
   */
  void checkProgress(boolean hasStore, boolean hasLeader) throws IOException {
    if (shouldOpenStore()) {
      return;
    }
    if (hasStore) {
      errorCount = 0;
    } else if (hasLeader) {
      restartLeaderTimeout();
    } else if (System.nanoTime() - leaderDeadlineNanos > 0) {
      throw new IOException(
          "the volume has unreadable data, and its group had no leader to replace it for %d s"
              .formatted(LEADER_TIMEOUT.toSeconds()));
    }
  }
}
