package io.rejoindb.records.keyspace;

import java.time.Duration;
import java.util.Collections;
import java.util.List;

/**
 * The bounds of the token table of {@code RJ.ONCE}.
 *
 * @param window how long a token is remembered at least
 * @param maxBytesPerWindow the size of the tokens and replies from which new tokens are refused
 * @param minWindow replaces a shorter window in the group's replicated settings
 */
public record TokenPolicy(Duration window, long maxBytesPerWindow, Duration minWindow) {
  public static final TokenPolicy DEFAULT = new TokenPolicy(Duration.ofMinutes(10), 8L << 30);

  public TokenPolicy(Duration window, long maxBytesPerWindow) {
    this(window, maxBytesPerWindow, Duration.ZERO);
  }

  /** Returns the policy of a server, whose window is never below the default. */
  public static TokenPolicy createForServer(Duration configuredWindow) {
    return new TokenPolicy(
        computeEffectiveWindow(configuredWindow), DEFAULT.maxBytesPerWindow, DEFAULT.window);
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
        Collections.max(List.of(replicatedWindow, minWindow)), maxBytesPerWindow, minWindow);
  }
}
