package io.rejoindb.connection.audit;

/**
 * A line of the audit log.
 *
 * @param detail holds no text that a client has chosen
 */
public record AuditEvent(Kind kind, String detail) {
  /** The names are those of the events in a process's log. */
  public enum Kind {
    ADMINISTRATOR_ACTION,
    AUTHENTICATION_FAILED,
    CONNECTION_REFUSED
  }
}
