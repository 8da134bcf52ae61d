package io.rejoindb.client;

import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The write may have taken effect, or may still take effect. */
public sealed class UnknownOutcomeException extends RejoinException permits TokenReusedException {
  private static final long serialVersionUID = 1L;

  private final byte @Nullable [] token;

  UnknownOutcomeException(String message, byte @Nullable [] token, @Nullable Throwable cause) {
    super(message, cause);
    this.token = token;
  }

  /**
   * Returns the write's idempotency token, if it had one. Repeating the command with {@link
   * Command#withToken(byte[])} within the server's token window applies it at most once.
   */
  public Optional<byte[]> getToken() {
    return Optional.ofNullable(token);
  }
}
