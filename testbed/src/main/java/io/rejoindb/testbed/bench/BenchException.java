package io.rejoindb.testbed.bench;

/** A benchmark cannot be completed, for the reason in the message. */
public final class BenchException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public BenchException(String message) {
    super(message);
  }
}
