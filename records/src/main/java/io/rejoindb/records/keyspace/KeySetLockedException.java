package io.rejoindb.records.keyspace;

/** A request would change the set of keys that a fork lists. It is rolled back, and waits. */
public final class KeySetLockedException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  KeySetLockedException() {
    super("the set of keys is locked", null, false, false);
  }
}
