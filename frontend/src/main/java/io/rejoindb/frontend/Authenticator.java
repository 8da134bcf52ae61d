package io.rejoindb.frontend;

import io.rejoindb.config.PasswordHashes;
import java.util.function.Supplier;

/**
 * The credentials of clients.
 *
 * @param isRequired if false, a connection has every right until it authenticates with fewer
 */
public record Authenticator(Supplier<PasswordHashes> passwordHashes, boolean isRequired) {
  /** Accepts no password, and requires none. */
  static final Authenticator NONE = new Authenticator(() -> PasswordHashes.NONE, false);
}
