package io.rejoindb.records.keyspace;

import java.time.Duration;
import java.util.Collections;
import java.util.List;

/**
 * The bounds of the token table of {@code RJ.ONCE}.
 *
 * @param window how long a token is remembered at least
 * @param maxBytesPerWindow the size of the tokens and replies from which new tokens are refused
 * @param minBytesPerWindow the size below which a generation outlasts its window
 */
public record TokenPolicy(Duration window, long maxBytesPerWindow, long minBytesPerWindow) {
  private static final long UNREPLICATED_MIN_BYTES = 128L << 20;

  public static final TokenPolicy DEFAULT = new TokenPolicy(Duration.ofMinutes(10), 8L << 30);

  public TokenPolicy(Duration window, long maxBytesPerWindow) {
    this(window, maxBytesPerWindow, 0);
  }

  /**
   * Returns the policy of a group without replicated settings. The other members may have promised
   * a longer window than {@code configuredWindow}, so tokens are forgotten only to bound their
   * size.
   */
  public static TokenPolicy createUnreplicated(Duration configuredWindow) {
    return new TokenPolicy(
        Collections.max(List.of(configuredWindow, DEFAULT.window)),
        DEFAULT.maxBytesPerWindow,
        UNREPLICATED_MIN_BYTES);
  }
}
