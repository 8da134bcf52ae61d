package io.rejoindb.gateway.process;

import io.rejoindb.platform.concurrent.LogWriter;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;

/** The events of a gateway. Any thread may add one, and never waits for a full pipe. */
final class GatewayLog {
  /** Bounds the exit if standard error is a full pipe. */
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(1);

  private final LogWriter writer = new LogWriter(System.err::println);

  /** SLF4J writes to {@code System.err} on the calling thread, which may be an event loop. */
  void redirectStandardError() {
    System.setErr(writer.createLineStream());
  }

  void logEvent(String kind, String detail) {
    Instant time = Instant.now().truncatedTo(ChronoUnit.MILLIS);
    writer.queueLine(() -> time + " event=" + kind + " " + detail.replaceAll("\\p{Cc}", " "));
  }

  void close() throws InterruptedException {
    writer.close(CLOSE_TIMEOUT);
  }
}
