package io.rejoindb.admin.status;

/** Why a process gave no status, and what follows from that. */
public record StatusFailure(Kind kind, String detail) {
  /** What a failure shows about the process. */
  public enum Kind {
    /** Its address refuses connections, or belongs to another member. It may run elsewhere. */
    NOT_LISTENING,
    /** Nothing: it may be paused, cut off, or on a machine that is down. */
    NO_ANSWER,
    /** Nothing: the lookup of its host name failed or timed out. */
    UNRESOLVED,
    /** A process accepted the connection, but not the password, TLS or the request. */
    REJECTED,
    /** The process runs with another layout, so its peers refuse it. */
    OTHER_LAYOUT;

    /** Returns whether a running process caused the failure. */
    boolean isRejection() {
      return this == REJECTED || this == OTHER_LAYOUT;
    }
  }

  @Override
  public String toString() {
    return detail;
  }
}
