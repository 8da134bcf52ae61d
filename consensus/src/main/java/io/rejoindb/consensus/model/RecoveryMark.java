package io.rejoindb.consensus.model;

/**
 * Identifies the membership entry of a recovery.
 *
 * @param generationHash a hash of its random generations. Two recoveries from copies of one log
 *     have the same {@code position}.
 */
public record RecoveryMark(LogPosition position, long generationHash) {
  public static RecoveryMark ofEntry(MembershipEntry entry) {
    long hash = 0;
    for (Seat seat : entry.membership().seats()) {
      Generation generation = seat.generation();
      if (generation != null) {
        hash ^= generation.id().value().getLeastSignificantBits();
      }
    }
    return new RecoveryMark(entry.position(), hash);
  }

  /** Like {@code equals}, whose generated form is slow for nested records. Every pass calls it. */
  boolean isSameAs(RecoveryMark other) {
    return generationHash == other.generationHash && position.compareTo(other.position) == 0;
  }
}
