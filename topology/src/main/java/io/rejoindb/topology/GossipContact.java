package io.rejoindb.topology;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** How recently gossip has started and has received a message. Only the agent's thread writes. */
final class GossipContact {
  private static final int TIMEOUT_TICKS = GossipAgent.TICKS_PER_HEARTBEAT + 2;

  /** A longer interval between two ticks is a pause of the process or of the agent's thread. */
  private static final long MAX_TICK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** Null unless the agent runs. */
  private volatile @Nullable LongSupplier nanoClock;

  private volatile long lastTickNanos;
  private volatile boolean wasLastTickLate;
  private volatile boolean isBeforeFirstTick;
  private volatile int silentTickCount;

  void recordStart(LongSupplier clock) {
    lastTickNanos = clock.getAsLong();
    nanoClock = clock;
    isBeforeFirstTick = true;
    silentTickCount = TIMEOUT_TICKS;
  }

  void recordMessage() {
    silentTickCount = 0;
  }

  void recordStop() {
    nanoClock = null;
  }

  void recordTick(long nowNanos) {
    wasLastTickLate = nowNanos - lastTickNanos > MAX_TICK_INTERVAL_NANOS;
    lastTickNanos = nowNanos;
    int nextCount = Math.min(TIMEOUT_TICKS, silentTickCount + 1);
    silentTickCount = nextCount;
    isBeforeFirstTick = false;
  }

  /** Returns whether the views that were sent during a pause may still be unread. */
  boolean isResuming() {
    LongSupplier clock = nanoClock;
    return clock != null
        && (clock.getAsLong() - lastTickNanos > MAX_TICK_INTERVAL_NANOS || wasLastTickLate);
  }

  boolean isBeforeFirstTick() {
    return isBeforeFirstTick;
  }

  /** Returns whether no message has arrived since the start, or for {@link #TIMEOUT_TICKS}. */
  boolean isSilent() {
    return silentTickCount == TIMEOUT_TICKS;
  }
}
