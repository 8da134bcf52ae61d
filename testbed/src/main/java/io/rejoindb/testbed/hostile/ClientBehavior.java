package io.rejoindb.testbed.hostile;

/** How a connection sends its pipeline and takes the replies. */
public enum ClientBehavior {
  /** Sends and reads at full speed. */
  PROMPT,
  /** Starts to read only after a pause. */
  LATE_READER,
  /** Pauses just before the end of its largest request. */
  LATE_SENDER,
  /** Reads nothing, and closes after a pause. */
  ABSENT_READER,
  /** Closes after a pause just before the end of its largest request. */
  ABSENT_SENDER;

  boolean isAbandoning() {
    return this == ABSENT_READER || this == ABSENT_SENDER;
  }

  boolean pausesSending() {
    return this == LATE_SENDER || this == ABSENT_SENDER;
  }
}
