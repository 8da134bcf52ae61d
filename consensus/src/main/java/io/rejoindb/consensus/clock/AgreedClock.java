package io.rejoindb.consensus.clock;

import io.rejoindb.consensus.model.AgreedTime;
import org.jspecify.annotations.Nullable;

/** The leader's source of the {@link AgreedTime}. Any thread may call it, and it never blocks. */
@FunctionalInterface
public interface AgreedClock {
  /** Returns the time, or null while the leader waits for fresh samples, as after a stall. */
  @Nullable AgreedTime findTime();
}
