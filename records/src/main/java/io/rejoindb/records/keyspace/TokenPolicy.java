package io.rejoindb.records.keyspace;

import java.time.Duration;

/**
 * The bounds of the token table of {@code RJ.ONCE}.
 *
 * @param window how long a token is remembered at least
 * @param maxBytesPerWindow the size of the tokens and replies from which new tokens are refused
 */
public record TokenPolicy(Duration window, long maxBytesPerWindow) {
  public static final TokenPolicy DEFAULT = new TokenPolicy(Duration.ofMinutes(10), 8L << 30);
}
