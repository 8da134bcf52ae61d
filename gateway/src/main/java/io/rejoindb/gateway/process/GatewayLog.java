package io.rejoindb.gateway.process;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;

/**
 * The events of a gateway. Any thread may add one, and never waits for a full pipe: the main thread
 * writes them to standard error.
 */
final class GatewayLog {
  private static final int MAX_UNWRITTEN_LINE_COUNT = 4_096;

  private final BlockingQueue<String> lines = new ArrayBlockingQueue<>(MAX_UNWRITTEN_LINE_COUNT);

  /** Drops the event if too many are unwritten. */
  void logEvent(String kind, String detail) {
    String text = detail.replaceAll("\\p{Cc}", " ");
    lines.offer(Instant.now().truncatedTo(ChronoUnit.MILLIS) + " event=" + kind + " " + text);
  }

  /** Waits up to {@code timeoutMillis} for an event, and writes all that are unwritten. */
  void writeLines(long timeoutMillis) throws InterruptedException {
    for (String line = lines.poll(timeoutMillis, TimeUnit.MILLISECONDS);
        line != null;
        line = lines.poll()) {
      System.err.println(line);
    }
  }
}
