package io.rejoindb.connection.audit;

import static java.util.Objects.requireNonNull;

import io.rejoindb.config.AccessRole;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Logs the administrative commands, wrong passwords and refused connections of a port. Each subject
 * has a rate limit of its own, so that a flood of one hides no other. Thread-safe.
 */
public final class AuditLog {
  static final int MAX_LINES_PER_WINDOW = 10;
  static final int WINDOW_SECONDS = 10;

  private final Consumer<AuditEvent> output;
  private final ScheduledExecutorService timer;

  /** The events in each open window, by their description without an address. */
  private final Map<AuditEvent, Long> countsBySubject = new HashMap<>();

  /** {@code output} must not block. */
  public AuditLog(Consumer<AuditEvent> output, ScheduledExecutorService timer) {
    this.output = output;
    this.timer = timer;
  }

  /**
   * Records a command when it arrives, so that no close or crash before its reply can hide it.
   *
   * @param commandName from a command table
   */
  public void recordCommand(
      String commandName, AccessRole role, boolean isPermitted, String remoteAddress) {
    String name = commandName.toUpperCase(Locale.ROOT).replace('|', ' ');
    String subject = (isPermitted ? "" : "denied ") + name + " by " + role.getUserName();
    recordEvent(AuditEvent.Kind.ADMINISTRATOR_ACTION, subject, remoteAddress);
  }

  /** An unknown {@code userName} is left out, since it may be a password in the wrong position. */
  public void recordWrongPassword(String userName, String remoteAddress) {
    String user =
        AccessRole.findByUserName(userName)
            .map(AccessRole::getUserName)
            .orElse(userName.equals("default") ? "default" : "an unknown user");
    recordEvent(AuditEvent.Kind.AUTHENTICATION_FAILED, "wrong password for " + user, remoteAddress);
  }

  public void recordRefusedConnection(int maxConnectionCount, String remoteAddress) {
    recordEvent(
        AuditEvent.Kind.CONNECTION_REFUSED,
        "connection beyond the limit of " + maxConnectionCount,
        remoteAddress);
  }

  private synchronized void recordEvent(
      AuditEvent.Kind kind, String description, String remoteAddress) {
    AuditEvent subject = new AuditEvent(kind, description);
    long count = countsBySubject.merge(subject, 1L, Long::sum);
    if (count <= MAX_LINES_PER_WINDOW) {
      output.accept(new AuditEvent(kind, description + " from " + remoteAddress));
    }
    if (count == 1) {
      timer.schedule(() -> endWindow(subject), WINDOW_SECONDS, TimeUnit.SECONDS);
    }
  }

  private synchronized void endWindow(AuditEvent subject) {
    long omittedCount = requireNonNull(countsBySubject.remove(subject)) - MAX_LINES_PER_WINDOW;
    if (omittedCount > 0) {
      output.accept(
          new AuditEvent(
              subject.kind(),
              "%s: %d more times within %d s"
                  .formatted(subject.detail(), omittedCount, WINDOW_SECONDS)));
    }
  }
}
