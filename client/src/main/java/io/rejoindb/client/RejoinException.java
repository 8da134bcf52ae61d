package io.rejoindb.client;

import org.jspecify.annotations.Nullable;

/**
 * A call failed. The subclass says whether the command may have taken effect. Only an exception
 * that {@link RejoinClient#execute} throws has a stack trace.
 */
public abstract sealed class RejoinException extends RuntimeException
    permits NotAppliedException, UnknownOutcomeException {
  private static final long serialVersionUID = 1L;

  RejoinException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }

  /** An I/O thread's stack says nothing about the call, and would be most of a refusal's cost. */
  @Override
  @SuppressWarnings("UnsynchronizedOverridesSynchronized") // It accesses no state.
  public Throwable fillInStackTrace() {
    return this;
  }

  /** Sets the stack trace to that of the current thread, and returns this exception. */
  RejoinException captureStackTrace() {
    super.fillInStackTrace();
    return this;
  }
}
