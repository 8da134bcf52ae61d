package io.rejoindb.consensus.model;

/** The index of a log entry. The first entry has index 1. */
public record LogIndex(long value) implements Comparable<LogIndex> {
  public static final LogIndex ZERO = new LogIndex(0);

  public LogIndex {
    if (value < 0) {
      throw new IllegalArgumentException("log index must not be negative: " + value);
    }
  }

  public LogIndex next() {
    return new LogIndex(value + 1);
  }

  public LogIndex previous() {
    return new LogIndex(value - 1);
  }

  public boolean isAfter(LogIndex other) {
    return value > other.value;
  }

  public boolean isAtLeast(LogIndex other) {
    return value >= other.value;
  }

  public LogIndex min(LogIndex other) {
    return isAfter(other) ? other : this;
  }

  public LogIndex max(LogIndex other) {
    return other.isAfter(this) ? other : this;
  }

  @Override
  public int compareTo(LogIndex other) {
    return Long.compare(value, other.value);
  }

  @Override
  public String toString() {
    return Long.toString(value);
  }
}
