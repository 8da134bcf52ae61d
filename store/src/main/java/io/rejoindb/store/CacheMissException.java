package io.rejoindb.store;

/** A read that must not block needs a row that is not in memory. Repeat it on a snapshot. */
public final class CacheMissException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public CacheMissException() {
    super("the row is not cached", null, false, false);
  }
}
