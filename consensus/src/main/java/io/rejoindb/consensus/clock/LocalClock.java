package io.rejoindb.consensus.clock;

import static io.rejoindb.consensus.model.ClockReadings.isDiscontinuity;
import static io.rejoindb.consensus.model.ClockReadings.toMicros;

import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.model.ClockAgreement;
import io.rejoindb.consensus.model.ClockReadings;
import io.rejoindb.consensus.model.Timing;
import io.rejoindb.consensus.port.ReplicaListener;
import io.rejoindb.consensus.port.WallClock;
import io.rejoindb.consensus.state.ReplicaState;
import io.rejoindb.consensus.state.Timers;
import org.jspecify.annotations.Nullable;

/**
 * A data member's own clocks, as of the start of the pass. An <em>offset</em> is a wall-clock time
 * minus this member's uptime, and so is constant for a clock that runs evenly. The <em>steady
 * clock</em> is the monotonic one, set to the last agreed time.
 */
public final class LocalClock {
  private final ReplicaListener listener;
  private final WallClock wallClock;
  private final Timing timing;
  private long monotonicNanos;
  private long wallMicros;
  private long uptimeNanos;
  private long continuousSinceMicros;
  private long skewMicros;
  private long suspendedMicros;

  /** Like {@code uptimeNanos}, but with the whole of each gap and suspension. */
  private long runNanos;

  private boolean hasRun;

  private @Nullable Long steadyOffsetMicros;
  private Message.@Nullable ClockProbe latestProbe;

  public LocalClock(
      ReplicaState state, Timers timers, ReplicaListener listener, WallClock wallClock) {
    this.listener = listener;
    this.wallClock = wallClock;
    this.suspendedMicros = wallClock.readSuspendedMicros();
    this.timing = timers.getTiming();
    state.addRoleListener(_ -> latestProbe = null);
  }

  public void advanceTo(long nowNanos) {
    long nowWallMicros = wallClock.getMicros();
    long elapsedNanos = nowNanos - monotonicNanos;
    long suspendedNanos = 0;
    if (isDiscontinuity(elapsedNanos, nowWallMicros - wallMicros, getMaxGapNanos())) {
      long previousMicros = suspendedMicros;
      suspendedMicros = wallClock.readSuspendedMicros();
      suspendedNanos = ClockReadings.toNanos(suspendedMicros - previousMicros);
      uptimeNanos += getMaxGapNanos();
      continuousSinceMicros = getUptimeMicros();
    } else {
      uptimeNanos += elapsedNanos;
    }
    runNanos = hasRun ? runNanos + elapsedNanos + suspendedNanos : 0;
    hasRun = true;
    monotonicNanos = nowNanos;
    wallMicros = nowWallMicros;
  }

  /** Takes the probe of the current term's leader. */
  public void recordProbe(Message.@Nullable ClockProbe probe) {
    latestProbe = probe;
    if (probe != null && probe.skewMicros() != null) {
      setSkewMicros(probe.skewMicros());
    }
    if (probe != null && probe.steadyOffsetMicros() != null) {
      steadyOffsetMicros = probe.steadyOffsetMicros();
    }
  }

  /** Returns the answer to the latest probe, if the leader has sent one. */
  public Message.ClockSample createSample() {
    return latestProbe == null
        ? Message.ClockSample.NONE
        : new Message.ClockSample(
            latestProbe.uptimeMicros(), wallMicros, toMicros(runNanos), steadyOffsetMicros);
  }

  /** Returns how far the wall clock was ahead of the group's median when last measured. */
  public long getSkewMicros() {
    return skewMicros;
  }

  public void setSkewMicros(long newSkewMicros) {
    skewMicros = newSkewMicros;
    listener.onClockSkewMeasured(newSkewMicros);
  }

  public long getUptimeMicros() {
    return toMicros(uptimeNanos);
  }

  /** Returns the uptime at the last discontinuity. Offsets measured before it are invalid. */
  public long getContinuousSinceMicros() {
    return continuousSinceMicros;
  }

  public long getOffsetMicros() {
    return wallMicros - getUptimeMicros();
  }

  /** Returns the offset of the steady clock, or null until that has been set. */
  public @Nullable OffsetRange findSteadyOffsets() {
    if (steadyOffsetMicros == null) {
      return null;
    }
    long offsetMicros = toMicros(runNanos) + steadyOffsetMicros - getUptimeMicros();
    return new OffsetRange(offsetMicros, offsetMicros);
  }

  /** Returns whether the wall clock contradicts the steady clock. */
  public boolean hasStepped() {
    return steadyOffsetMicros != null
        && Math.abs(toMicros(runNanos) + steadyOffsetMicros - wallMicros)
            > SteadyClocks.TOLERANCE_MICROS;
  }

  public void setSteadyClock(long agreedOffsetMicros) {
    steadyOffsetMicros = getUptimeMicros() + agreedOffsetMicros - toMicros(runNanos);
  }

  public ClockAgreement createAgreement(OffsetRange offsets) {
    return new ClockAgreement(
        monotonicNanos,
        wallMicros,
        getMaxGapNanos(),
        getUptimeMicros() + offsets.minMicros(),
        getUptimeMicros() + offsets.maxMicros());
  }

  private long getMaxGapNanos() {
    return timing.electionTimeout();
  }
}
