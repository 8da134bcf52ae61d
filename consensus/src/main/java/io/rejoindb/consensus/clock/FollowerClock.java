package io.rejoindb.consensus.clock;

import io.rejoindb.consensus.message.Message;
import org.jspecify.annotations.Nullable;

/** What a leader has measured of one follower's wall clock since its own last discontinuity. */
public final class FollowerClock {
  private @Nullable OffsetRange offsets;
  private long latestProbeMicros;
  private @Nullable Long skewMicros;
  private @Nullable Long steadyOffsetMicros;
  private Message.ClockSample latestSample = Message.ClockSample.NONE;

  public Message.ClockProbe createProbe(LocalClock clock) {
    return new Message.ClockProbe(clock.getUptimeMicros(), skewMicros, steadyOffsetMicros);
  }

  /** Takes the sample of a response, and returns whether that changed the measurement. */
  public boolean recordSample(Message.@Nullable ClockSample sample, LocalClock clock) {
    if (sample == null
        || sample.probeUptimeMicros()
            < Math.max(latestProbeMicros, clock.getContinuousSinceMicros())) {
      return false;
    }
    // The follower read its clock after the probe was sent and before the response arrived.
    OffsetRange measured =
        new OffsetRange(
            sample.wallMicros() - clock.getUptimeMicros(),
            sample.wallMicros() - sample.probeUptimeMicros());
    OffsetRange previous = offsets;
    offsets = previous == null ? measured : previous.refine(measured);
    latestProbeMicros = sample.probeUptimeMicros();
    latestSample = sample;
    return !offsets.equals(previous);
  }

  /** Returns null until the follower has answered. */
  public @Nullable OffsetRange findOffsets() {
    return offsets;
  }

  public void updateSkew(long medianOffsetMicros) {
    if (offsets != null) {
      skewMicros = offsets.getDistanceFrom(medianOffsetMicros);
    }
  }

  /** Returns the offsets of the follower's steady clock, or null until that has been set. */
  public @Nullable OffsetRange findSteadyOffsets() {
    Long monotonicMicros = latestSample.monotonicMicros();
    Long sampledOffsetMicros = latestSample.steadyOffsetMicros();
    return offsets == null || monotonicMicros == null || sampledOffsetMicros == null
        ? null
        : offsets.shiftBy(monotonicMicros + sampledOffsetMicros - latestSample.wallMicros());
  }

  /** Has the next probes set the follower's steady clock. A delayed probe is just as valid. */
  public void setSteadyClock(long agreedOffsetMicros) {
    Long monotonicMicros = latestSample.monotonicMicros();
    if (offsets != null && monotonicMicros != null) {
      // With the upper bound of a skew, the steady clock is never ahead.
      long maxSkewMicros =
          offsets.getDistanceFrom(agreedOffsetMicros) == 0
              ? 0
              : offsets.maxMicros() - agreedOffsetMicros;
      steadyOffsetMicros = latestSample.wallMicros() - maxSkewMicros - monotonicMicros;
    }
  }

  public void reset() {
    offsets = null;
  }
}
