package io.rejoindb.platform.concurrent;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Writes lines on another thread, so that a slow log file or a full pipe never blocks the caller.
 * Thread-safe.
 */
public final class LogWriter {
  private static final int MAX_UNWRITTEN_LINE_COUNT = 4096;

  private final Consumer<String> output;
  private final Deque<Supplier<String>> unwrittenLines = new ArrayDeque<>();
  private final PooledExecutor writer = new PooledExecutor("event-log", 1);

  public LogWriter(Consumer<String> output) {
    this.output = output;
  }

  /** Replaces the oldest line if too many are unwritten. Each has one task. */
  public synchronized void queueLine(Supplier<String> line) {
    unwrittenLines.addLast(line);
    if (unwrittenLines.size() > MAX_UNWRITTEN_LINE_COUNT) {
      unwrittenLines.removeFirst();
    } else {
      writer.execute(() -> output.accept(takeLine().get()));
    }
  }

  /** Returns a stream whose lines are queued, so that no writer waits for them. */
  public PrintStream createLineStream() {
    var lines =
        new ByteArrayOutputStream() {
          @Override
          public synchronized void flush() {
            String text = toString(UTF_8);
            if (text.endsWith("\n")) {
              reset();
              queueLine(text::stripTrailing);
            }
          }
        };
    return new PrintStream(lines, true, UTF_8);
  }

  /** Waits up to {@code timeout} until the queued lines are written, and drops later ones. */
  public void close(Duration timeout) throws InterruptedException {
    try {
      writer.shutDown().get(timeout.toNanos(), TimeUnit.NANOSECONDS);
    } catch (ExecutionException | TimeoutException _) {
      // The output is blocked.
    }
  }

  private synchronized Supplier<String> takeLine() {
    return unwrittenLines.removeFirst();
  }
}
