package io.rejoindb.testbed.check;

import java.util.Locale;

/** Evidence that the operations on {@code key} have no linearization. */
public record Violation(Kind kind, long key, String detail) {

  /** The most likely cause. One fault can produce violations of several kinds. */
  public enum Kind {
    /** An acknowledged write is missing from the final state or was overwritten in place. */
    LOST_WRITE,
    /** An operation saw a state that had been replaced before the operation was invoked. */
    STALE_READ,
    /** A write took effect more than once, or a counter is higher than its increments allow. */
    DOUBLE_APPLY,
    /** A write that was reported as not applied took effect. */
    REJECTED_WRITE_APPLIED,
    /** A read returned a value that nobody had written to that key by then. */
    UNWRITTEN_VALUE,
    /** A transaction was applied although its condition was false. */
    CONDITION_IGNORED,
    /** A page has a transaction's header but not its rows, or the reverse. */
    PARTIAL_TRANSACTION,
    /** A page has a row that had been deleted. */
    RESURRECTED_ROW,
    /** The versions of a record do not increase with its writes. */
    VERSION_ORDER,
    /** A reply was malformed, or a value's bytes were altered. */
    INVALID_REPLY,
    /** The final read-back got no answer, so a lost write cannot be ruled out. */
    UNREADABLE_KEY;

    /** Returns the name in reports, such as {@code lost_write}. */
    public String getLabel() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  @Override
  public String toString() {
    return "%s on key %x: %s".formatted(kind.getLabel(), key, detail);
  }
}
