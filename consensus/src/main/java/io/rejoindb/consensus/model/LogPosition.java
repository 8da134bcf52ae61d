package io.rejoindb.consensus.model;

/** The term and index of a log entry. A log with a later last position is more up to date. */
public record LogPosition(Term term, LogIndex index) implements Comparable<LogPosition> {
  /** The last position of an empty log. */
  public static final LogPosition ZERO = new LogPosition(Term.ZERO, LogIndex.ZERO);

  public boolean isAfter(LogPosition other) {
    return compareTo(other) > 0;
  }

  @Override
  public int compareTo(LogPosition other) {
    int termOrder = term.compareTo(other.term);
    return termOrder != 0 ? termOrder : index.compareTo(other.index);
  }

  @Override
  public String toString() {
    return term + ":" + index;
  }
}
