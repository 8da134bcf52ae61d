package io.rejoindb.consensus.clock;

import io.rejoindb.consensus.message.Message;
import org.jspecify.annotations.Nullable;

/** What a leader has measured of one follower's wall clock since its own last discontinuity. */
public final class FollowerClock {
  private @Nullable OffsetRange offsets;
  private long latestProbeMicros;
  private @Nullable Long skewMicros;

  public Message.ClockProbe createProbe(LocalClock clock) {
    return new Message.ClockProbe(clock.getUptimeMicros(), skewMicros);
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

  public void reset() {
    offsets = null;
  }
}
