package io.rejoindb.testbed.hostile;

import java.time.Duration;
import java.util.List;

/**
 * The shape of a run. It has one <em>burst</em> of like connections for each pair of a pattern and
 * a behavior, in an order and with sizes that {@code seed} decides.
 *
 * @param concurrentBurstCount how many bursts run at once
 * @param burstBytes roughly the size of the replies of one burst; one that is abandoned asks for
 *     more
 * @param maxConnectionCount the most connections of one burst
 * @param pause how long a connection stops reading or sending
 */
public record HostileOptions(
    long seed,
    List<RequestPattern> patterns,
    List<ClientBehavior> behaviors,
    int concurrentBurstCount,
    long burstBytes,
    int maxConnectionCount,
    Duration pause) {
  /** Returns options with every pattern and behavior. */
  public static HostileOptions createDefault(long seed) {
    return new HostileOptions(
        seed,
        List.of(RequestPattern.values()),
        List.of(ClientBehavior.values()),
        8,
        64 << 20,
        200,
        Duration.ofSeconds(2));
  }
}
