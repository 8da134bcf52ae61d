package io.rejoindb.consensus.model;

import org.jspecify.annotations.Nullable;

/** A membership at its log position. It takes effect when it is appended. */
public record MembershipEntry(LogPosition position, Membership membership) implements LogEntry {
  @Override
  public int estimateByteCount() {
    return 128 * membership.seats().size();
  }

  /**
   * Returns whether this entry supersedes a process of {@code name}; never one that is not
   * admitted.
   */
  public boolean supersedes(MemberName name, @Nullable AdmissionRecord admission) {
    if (admission == null || !position.isAfter(admission.admittedAt())) {
      return false;
    }
    Seat seat = membership.findSeat(name);
    return seat == null || !seat.isListedIn(admission.openedGenerations());
  }

  /** Returns whether a recovery wrote this successor of {@code previous}: it starts its term. */
  public boolean isRecoveryAfter(LogPosition previous) {
    return position.term().isAfter(previous.term());
  }
}
