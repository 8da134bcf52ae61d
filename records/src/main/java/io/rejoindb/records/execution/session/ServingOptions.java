package io.rejoindb.records.execution.session;

import io.rejoindb.config.GroupSettings;
import io.rejoindb.consensus.clock.AgreedClock;
import io.rejoindb.records.keyspace.TokenPolicy;
import java.time.Duration;

/**
 * The settings of a {@link RequestService}.
 *
 * @param maxQueueDelay how long a connection may wait for its turn before its writes are refused
 * @param maxLoopWorkBytes the most work that a request may do on a loop; see {@link MeteredRows}
 * @param clock the clock by which keys expire
 * @param configuredSettings the first leader replicates them if the group has no settings
 */
public record ServingOptions(
    Duration maxQueueDelay,
    long maxLoopWorkBytes,
    TokenPolicy tokenPolicy,
    AgreedClock clock,
    GroupSettings configuredSettings) {
  public static final long DEFAULT_MAX_LOOP_WORK_BYTES = 1 << 20;
}
