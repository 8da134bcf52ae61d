package io.rejoindb.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rejoindb.connection.audit.AuditEvent;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.status.ReplicaEvent;
import io.rejoindb.platform.concurrent.PooledExecutor;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Logs events and keeps the recent ones. Thread-safe. Lines are written on another thread, so that
 * a slow log file or a full pipe never blocks the caller.
 */
public final class EventLog {
  static final int MAX_RECENT_EVENT_COUNT = 200;
  private static final int MAX_UNWRITTEN_LINE_COUNT = 4096;

  private final MemberName self;
  private final Consumer<String> output;
  private final Deque<LoggedEvent> recentEvents = new ArrayDeque<>();
  private final Deque<Supplier<String>> unwrittenLines = new ArrayDeque<>();
  private final PooledExecutor writer = new PooledExecutor("event-log", 1);

  public EventLog(MemberName self, Consumer<String> output) {
    this.self = self;
    this.output = output;
  }

  public void logEvent(GroupId group, ReplicaEvent event) {
    addEvent(event.kind().name(), group, event.member(), event.detail());
  }

  public void logEvent(@Nullable GroupId group, LifecycleEvent kind, String detail) {
    addEvent(kind.name(), group, self, detail);
  }

  public void logEvent(GroupId group, AuditEvent event) {
    addEvent(event.kind().name(), group, self, event.detail());
  }

  public synchronized void logEvent(LoggedEvent event) {
    if (recentEvents.size() == MAX_RECENT_EVENT_COUNT) {
      recentEvents.removeFirst();
    }
    recentEvents.addLast(event);
    queueLine(event::formatLine);
  }

  /** Returns a stream whose lines are written like events, so that no writer waits for them. */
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

  /** Returns the last events, oldest first. */
  public synchronized List<LoggedEvent> getRecentEvents() {
    return List.copyOf(recentEvents);
  }

  /** Waits until the logged lines are written, and drops later ones. */
  public void close(Duration timeout) throws InterruptedException {
    try {
      writer.shutDown().get(timeout.toNanos(), TimeUnit.NANOSECONDS);
    } catch (ExecutionException | TimeoutException _) {
      // The output is blocked.
    }
  }

  /** Replaces the oldest line if too many are unwritten. Each has one task. */
  private synchronized void queueLine(Supplier<String> line) {
    unwrittenLines.addLast(line);
    if (unwrittenLines.size() > MAX_UNWRITTEN_LINE_COUNT) {
      unwrittenLines.removeFirst();
    } else {
      writer.execute(() -> output.accept(takeLine().get()));
    }
  }

  private synchronized Supplier<String> takeLine() {
    return unwrittenLines.removeFirst();
  }

  private void addEvent(String kind, @Nullable GroupId group, MemberName member, String detail) {
    logEvent(new LoggedEvent(Instant.now(), kind, group, member, detail));
  }
}
