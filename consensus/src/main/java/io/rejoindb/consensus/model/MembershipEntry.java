package io.rejoindb.consensus.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A membership at its log position. It takes effect when it is appended. */
public record MembershipEntry(LogPosition position, Membership membership) implements LogEntry {
  @Override
  public int estimateByteCount() {
    return 128 * membership.seats().size();
  }

  /**
   * Returns whether this entry supersedes a process of member {@code name} whose volume lists
   * {@code generations}. A process that was never admitted ({@code admittedAt} is null) cannot be
   * superseded.
   */
  public boolean supersedes(
      MemberName name, List<GenerationId> generations, @Nullable LogPosition admittedAt) {
    if (admittedAt == null || !position.isAfter(admittedAt)) {
      return false;
    }
    Seat seat = membership.findSeat(name);
    return seat == null || !seat.isListedIn(generations);
  }
}
