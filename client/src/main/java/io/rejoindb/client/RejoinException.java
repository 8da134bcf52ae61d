package io.rejoindb.client;

import org.jspecify.annotations.Nullable;

/** A call failed. The subclass says whether the command may have taken effect. */
public abstract sealed class RejoinException extends RuntimeException
    permits NotAppliedException, UnknownOutcomeException {
  private static final long serialVersionUID = 1L;

  RejoinException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
