package io.rejoindb.records.keyspace;

/**
 * A read met a key that has expired by the agreed time but not by the clock in the log, or needs
 * the agreed time while it is unknown. It must not answer until another entry has committed: the
 * next leader's agreed time may be earlier.
 */
public final class UnloggedExpiryException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  UnloggedExpiryException() {
    super("the expiry of a key is not in the log yet", null, false, false);
  }
}
