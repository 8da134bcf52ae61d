package io.rejoindb.consensus.model;

/** Describes the entries of a log up to {@code position}, so that two logs can be compared. */
public record LogPrefix(LogPosition position, Lineage lineage) {
  public static final LogPrefix EMPTY = new LogPrefix(LogPosition.ZERO, Lineage.EMPTY);

  /** Returns whether no single log can begin with both prefixes. */
  public boolean divergesFrom(LogPrefix other) {
    return hasLaterTermAtNoLaterIndex(position, other.position)
        || hasLaterTermAtNoLaterIndex(other.position, position)
        || lacksRecoveryOf(other)
        || other.lacksRecoveryOf(this);
  }

  /**
   * Returns this prefix in constant size. It can still be compared with one that has every
   * recovery.
   */
  public LogPrefix abbreviate() {
    return new LogPrefix(position, lineage.keepLast(1));
  }

  /** Terms never decrease within a log. */
  private static boolean hasLaterTermAtNoLaterIndex(LogPosition first, LogPosition second) {
    return first.term().isAfter(second.term()) && second.index().isAtLeast(first.index());
  }

  private boolean lacksRecoveryOf(LogPrefix other) {
    for (RecoveryMark recovery : other.lineage.recoveries()) {
      // A recovery starts its term, so one that follows this prefix has a later term.
      if (recovery.position().index().isAfter(position.index())
          ? !recovery.position().term().isAfter(position.term())
          : lineage.excludes(recovery)) {
        return true;
      }
    }
    return false;
  }
}
