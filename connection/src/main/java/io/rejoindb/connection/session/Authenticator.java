package io.rejoindb.connection.session;

import io.rejoindb.config.PasswordHashes;
import java.util.function.Supplier;

/**
 * The credentials of clients.
 *
 * @param isRequired if false, a connection has every right until it authenticates with fewer
 */
public record Authenticator(Supplier<PasswordHashes> passwordHashes, boolean isRequired) {
  /** Accepts no password, and requires none. */
  public static final Authenticator NONE = new Authenticator(() -> PasswordHashes.NONE, false);
}
