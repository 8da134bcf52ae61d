package io.rejoindb.admin;

import io.rejoindb.config.Quantities;
import java.time.Duration;
import java.util.function.Consumer;

/** Paces a polling loop, reports what it waits for, and ends it at a deadline. */
public final class Poller {
  private static final Duration MIN_INTERVAL = Duration.ofMillis(20);
  private static final Duration MAX_INTERVAL = Duration.ofMillis(500);
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(3);

  private final Duration timeout;
  private final Consumer<String> progress;
  private long startNanos = System.nanoTime();
  private Duration nextProgressTime = Duration.ofSeconds(1);

  public Poller(Duration timeout, Consumer<String> progress) {
    this.timeout = timeout;
    this.progress = progress;
  }

  /** Grants the whole timeout again, because a long step has made progress. */
  public void restartTimeout() {
    long nowNanos = System.nanoTime();
    nextProgressTime = nextProgressTime.minusNanos(nowNanos - startNanos);
    startNanos = nowNanos;
  }

  /**
   * Sleeps before the next attempt, longer as time passes.
   *
   * @param awaited completes the phrase "waiting for"
   * @throws AdminException after the timeout or an interrupt
   */
  public void waitFor(String awaited) {
    Duration elapsed = Duration.ofNanos(System.nanoTime() - startNanos);
    if (elapsed.compareTo(timeout) >= 0) {
      throw new AdminException(
          "timed out after " + Quantities.formatDuration(timeout) + " waiting for " + awaited);
    }
    if (elapsed.compareTo(nextProgressTime) >= 0) {
      progress.accept("Waiting for " + awaited);
      nextProgressTime = elapsed.plus(PROGRESS_INTERVAL);
    }
    try {
      Thread.sleep(
          Math.clamp(elapsed.toMillis() / 10, MIN_INTERVAL.toMillis(), MAX_INTERVAL.toMillis()));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new AdminException("interrupted while waiting for " + awaited, e);
    }
  }
}
