package io.rejoindb.server.frontend;

import io.rejoindb.config.PasswordHashes;

/**
 * The credentials of clients.
 *
 * @param isRequired if false, a connection has every right until it authenticates with fewer
 */
record Authenticator(PasswordHashes passwordHashes, boolean isRequired) {}
