package io.rejoindb.client;

import org.jspecify.annotations.Nullable;

/** The command did not take effect and never will. Every failed read has this type. */
public sealed class NotAppliedException extends RejoinException permits ErrorReplyException {
  private static final long serialVersionUID = 1L;

  NotAppliedException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
