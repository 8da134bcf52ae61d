package io.rejoindb.controller.host;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Writes {@code TIME event=KIND subject=SUBJECT TEXT}, and a repeated line once a minute. */
public final class DecisionLog {
  private static final long REPEAT_INTERVAL = Duration.ofMinutes(1).toNanos();

  private final Consumer<String> output;
  private final Map<String, Long> timesByLine = new HashMap<>();
  private final AtomicLong failureCount = new AtomicLong();

  public DecisionLog(Consumer<String> output) {
    this.output = output;
  }

  synchronized void writeEvent(String kind, String subject, String text) {
    long now = System.nanoTime();
    timesByLine.values().removeIf(time -> now - time >= REPEAT_INTERVAL);
    String line = "event=" + kind + " subject=" + subject + " " + text;
    if (timesByLine.putIfAbsent(line, now) == null) {
      output.accept(
          Instant.now().truncatedTo(ChronoUnit.MILLIS) + " " + line.replaceAll("\\p{Cc}", " "));
    }
  }

  /** Returns the number of failures, also of those whose line was a repeat. */
  public long getFailureCount() {
    return failureCount.get();
  }

  /** Runs {@code action}, and logs its failure, which the next round retries. */
  void runLoggingFailure(String subject, Runnable action) {
    try {
      action.run();
    } catch (RuntimeException e) {
      writeFailure("FAILED", subject, e.getMessage() == null ? e.toString() : e.getMessage());
    }
  }

  void writeFailure(String kind, String subject, String text) {
    failureCount.incrementAndGet();
    writeEvent(kind, subject, text);
  }
}
