package io.rejoindb.records;

import io.rejoindb.config.GroupSettings;
import io.rejoindb.consensus.clock.AgreedClock;
import io.rejoindb.consensus.model.AgreedTime;
import io.rejoindb.records.execution.session.ServingOptions;
import io.rejoindb.records.keyspace.TokenPolicy;
import io.rejoindb.store.rocks.MemoryPlan;
import java.time.Duration;

/**
 * The settings of a {@link RecordService}.
 *
 * @param memory the sizes of the store's caches and memtables
 * @param maxQueueDelay how long a write request may wait to be executed before it is refused
 * @param clock the clock by which keys expire
 */
public record RecordOptions(
    MemoryPlan memory, Duration maxQueueDelay, TokenPolicy tokenPolicy, AgreedClock clock) {
  /** Returns the given settings, and for the others defaults that suit this process's memory. */
  public static RecordOptions createDefault(TokenPolicy tokenPolicy, AgreedClock clock) {

    return new RecordOptions(
        MemoryPlan.createForProcess(), Duration.ofSeconds(1), tokenPolicy, clock);
  }

  ServingOptions toServingOptions(AgreedClock sessionClock, GroupSettings configuredSettings) {
    return new ServingOptions(
        maxQueueDelay,
        ServingOptions.DEFAULT_MAX_LOOP_WORK_BYTES,
        tokenPolicy,
        sessionClock,
        configuredSettings);
  }

  /** Returns the defaults for a service whose only clock is that of this process. */
  public static RecordOptions createDefault() {
    return createDefault(
        TokenPolicy.DEFAULT, () -> AgreedTime.ofMillis(System.currentTimeMillis()));
  }
}
