package io.rejoindb.client;

/**
 * The group has already executed a write with this token and other arguments, and did not execute
 * this one. Whether that write is the intended one is known only to the caller. A repeat would fail
 * again, so {@link #getToken} is empty.
 */
public final class TokenReusedException extends UnknownOutcomeException {
  private static final long serialVersionUID = 1L;

  TokenReusedException(Command<?> command) {
    super(command + " has the token of an executed write with other arguments", null, null);
  }
}
