package io.rejoindb.consensus.clock;

import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.state.ReplicaContext;
import org.jspecify.annotations.Nullable;

/**
 * A data member's own clocks, as of the start of the pass. An <em>offset</em> is a wall-clock time
 * minus this member's uptime, and so is constant for a clock that runs evenly.
 */
public final class LocalClock {
  private static final long NANOS_PER_MICRO = 1000;

  private final ReplicaContext context;
  private long monotonicNanos;
  private long wallMicros;
  private long uptimeNanos;
  private long continuousSinceMicros;
  private long skewMicros;
  private Message.@Nullable ClockProbe latestProbe;

  public LocalClock(ReplicaContext context) {
    this.context = context;
    context.addRoleReset(() -> latestProbe = null);
  }

  public void advanceTo(long nowNanos) {
    long nowWallMicros = context.ports.wallClock().getMicros();
    long elapsedNanos = nowNanos - monotonicNanos;
    if (isDiscontinuity(elapsedNanos, nowWallMicros - wallMicros, getMaxGapNanos())) {
      uptimeNanos += getMaxGapNanos();
      continuousSinceMicros = getUptimeMicros();
    } else {
      uptimeNanos += elapsedNanos;
    }
    monotonicNanos = nowNanos;
    wallMicros = nowWallMicros;
  }

  /** Takes the probe of the current term's leader. */
  public void recordProbe(Message.@Nullable ClockProbe probe) {
    latestProbe = probe;
    if (probe != null && probe.skewMicros() != null) {
      setSkewMicros(probe.skewMicros());
    }
  }

  /** Returns the answer to the latest probe, or null if the leader has sent none. */
  public Message.@Nullable ClockSample createSample() {
    return latestProbe == null
        ? null
        : new Message.ClockSample(latestProbe.uptimeMicros(), wallMicros);
  }

  /** Returns how far the wall clock was ahead of the group's median when last measured. */
  public long getSkewMicros() {
    return skewMicros;
  }

  void setSkewMicros(long newSkewMicros) {
    skewMicros = newSkewMicros;
    context.ports.listener().onClockSkewMeasured(newSkewMicros);
  }

  long getUptimeMicros() {
    return toMicros(uptimeNanos);
  }

  /** Returns the uptime at the last discontinuity. Offsets measured before it are invalid. */
  long getContinuousSinceMicros() {
    return continuousSinceMicros;
  }

  long getOffsetMicros() {
    return wallMicros - getUptimeMicros();
  }

  ClockAgreement createAgreement(OffsetRange offsets) {
    return new ClockAgreement(
        monotonicNanos,
        wallMicros,
        getMaxGapNanos(),
        getUptimeMicros() + offsets.minMicros(),
        getUptimeMicros() + offsets.maxMicros());
  }

  private long getMaxGapNanos() {
    return context.timing.electionTimeout();
  }

  /**
   * Returns whether the time between two readings is unknown. A stall looks like a jump of both
   * clocks, and a suspended machine like a jump of the wall clock.
   */
  static boolean isDiscontinuity(long elapsedNanos, long elapsedWallMicros, long maxGapNanos) {
    return elapsedNanos < 0
        || elapsedNanos > maxGapNanos
        || elapsedWallMicros > toMicros(maxGapNanos);
  }

  static long toMicros(long nanos) {
    return nanos / NANOS_PER_MICRO;
  }
}
