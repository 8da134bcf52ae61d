package io.rejoindb.records.execution.session;

/** A request has exceeded the work that it may do where it runs. It is repeated elsewhere. */
public final class WorkLimitException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public WorkLimitException() {
    super("the request exceeds its limit on work", null, false, false);
  }
}
