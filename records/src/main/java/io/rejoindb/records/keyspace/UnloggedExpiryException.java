package io.rejoindb.records.keyspace;

/**
 * A read met a key that has expired by the local clock but not by the clock in the log. It must not
 * answer until an entry has advanced that clock: the next leader's own clock may be slower.
 */
public final class UnloggedExpiryException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  UnloggedExpiryException() {
    super("the expiry of a key is not in the log yet", null, false, false);
  }
}
