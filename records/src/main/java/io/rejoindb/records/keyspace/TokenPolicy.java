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
 * @param minWindow replaces a shorter window in the group's replicated settings
 */
public record TokenPolicy(
    Duration window, long maxBytesPerWindow, long minBytesPerWindow, Duration minWindow) {
  private static final long UNREPLICATED_MIN_BYTES = 128L << 20;

  public static final TokenPolicy DEFAULT = new TokenPolicy(Duration.ofMinutes(10), 8L << 30);

  public TokenPolicy(Duration window, long maxBytesPerWindow) {
    this(window, maxBytesPerWindow, 0, Duration.ZERO);
  }

  /**
   * Returns the policy of a group without replicated settings. The other members may have promised
   * a longer window than {@code configuredWindow}, so tokens are forgotten only to bound their
   * size.
   */
  public static TokenPolicy createUnreplicated(Duration configuredWindow) {
    return new TokenPolicy(
        computeEffectiveWindow(configuredWindow),
        DEFAULT.maxBytesPerWindow,
        UNREPLICATED_MIN_BYTES,
        DEFAULT.window);
  }

  /**
   * Returns {@code configuredWindow}, but at least the default. The Java clients of all releases
   * may resend a write for half of that, whatever the group's window is.
   */
  public static Duration computeEffectiveWindow(Duration configuredWindow) {
    return Collections.max(List.of(configuredWindow, DEFAULT.window));
  }

  TokenPolicy withReplicatedWindow(Duration replicatedWindow) {
    return new TokenPolicy(
        Collections.max(List.of(replicatedWindow, minWindow)), maxBytesPerWindow, 0, minWindow);
  }
}
