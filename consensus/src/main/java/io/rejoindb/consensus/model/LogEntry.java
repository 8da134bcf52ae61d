package io.rejoindb.consensus.model;

/** An entry of the replicated log. */
public sealed interface LogEntry permits DataEntry, MembershipEntry {
  LogPosition position();

  /** Returns roughly the encoded size, for flow control. */
  int estimateByteCount();

  default LogIndex index() {
    return position().index();
  }
}
