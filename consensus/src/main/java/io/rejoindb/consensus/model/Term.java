package io.rejoindb.consensus.model;

/** An election term. */
public record Term(long value) implements Comparable<Term> {
  public static final Term ZERO = new Term(0);

  public Term {
    if (value < 0) {
      throw new IllegalArgumentException("term must not be negative: " + value);
    }
  }

  public Term next() {
    return new Term(value + 1);
  }

  public boolean isAfter(Term other) {
    return value > other.value;
  }

  public Term max(Term other) {
    return other.isAfter(this) ? other : this;
  }

  @Override
  public int compareTo(Term other) {
    return Long.compare(value, other.value);
  }

  @Override
  public String toString() {
    return Long.toString(value);
  }
}
