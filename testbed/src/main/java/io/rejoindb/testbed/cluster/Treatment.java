package io.rejoindb.testbed.cluster;

import java.util.Locale;

/** What a group did with a process, according to that process's log and exit code. */
public enum Treatment {
  /** It became a voter with the data on its volume, plus the log entries that it had missed. */
  ADMITTED,
  /** It became a voter from an empty volume, or after a peer replaced its data. */
  REBUILT,
  /** Its volume belongs to another member, group or cluster. */
  REFUSED,
  /** It exited because another process took its seat. */
  FENCED;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
