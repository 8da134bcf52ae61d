package io.rejoindb.server.node;

import io.rejoindb.connection.audit.AuditEvent;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.status.ReplicaEvent;
import io.rejoindb.platform.concurrent.LogWriter;
import java.io.PrintStream;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Logs events and keeps the recent ones. Thread-safe. Lines are written on another thread, so that
 * a slow log file or a full pipe never blocks the caller.
 */
public final class EventLog {
  static final int MAX_RECENT_EVENT_COUNT = 200;

  private final MemberName self;
  private final Deque<LoggedEvent> recentEvents = new ArrayDeque<>();
  private final LogWriter writer;

  public EventLog(MemberName self, Consumer<String> output) {
    this.self = self;
    this.writer = new LogWriter(output);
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
    writer.queueLine(event::formatLine);
  }

  /** Returns a stream whose lines are written like events, so that no writer waits for them. */
  public PrintStream createLineStream() {
    return writer.createLineStream();
  }

  /** Returns the last events, oldest first. */
  public synchronized List<LoggedEvent> getRecentEvents() {
    return List.copyOf(recentEvents);
  }

  /** Waits until the logged lines are written, and drops later ones. */
  public void close(Duration timeout) throws InterruptedException {
    writer.close(timeout);
  }

  private void addEvent(String kind, @Nullable GroupId group, MemberName member, String detail) {
    logEvent(new LoggedEvent(Instant.now(), kind, group, member, detail));
  }
}
