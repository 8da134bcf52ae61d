package io.rejoindb.backup.live;

import io.rejoindb.admin.Poller;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A timeout that starts at the first failure, and again at the first failure after progress. */
final class RetryDeadline {
  /** Ends a copy whose attempts all make progress, and then fail. */
  private static final int MAX_RESTART_COUNT = 10;

  private final Duration timeout;
  private final Consumer<String> progress;
  private @Nullable Poller poller;
  private int restartCount;

  RetryDeadline(Duration timeout, Consumer<String> progress) {
    this.timeout = timeout;
    this.progress = progress;
  }

  void recordProgress() {
    if (poller != null && restartCount < MAX_RESTART_COUNT) {
      poller = null;
      restartCount++;
    }
  }

  /** As {@link Poller#waitFor}. */
  void waitForRetry(String awaited) {
    if (poller == null) {
      poller = new Poller(timeout, progress);
    }
    poller.waitFor(awaited);
  }
}
