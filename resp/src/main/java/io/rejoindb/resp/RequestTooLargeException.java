package io.rejoindb.resp;

/**
 * A request exceeds a limit of {@link RequestLimits}. The decoder discards the rest of that
 * request, so the connection stays usable.
 */
public final class RequestTooLargeException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  RequestTooLargeException(String message) {
    super(message);
  }
}
