package io.rejoindb.consensus.clock;

import io.rejoindb.consensus.model.AgreedTime;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The steady clocks of the live data voters, which show a step of the wall clocks. A suspended
 * machine's steady clock falls behind, so only a time that all of them contradict is a step.
 */
public final class SteadyClocks {
  public static final long TOLERANCE_MICROS = AgreedTime.TOLERANCE_MILLIS * 1000;

  /**
   * A step of the agreed time.
   *
   * @param possibleOffsets covers the time with and without the step
   * @param steadyOffsetMicros the time without it
   * @param shiftMicros negative for a step back
   */
  public record Step(OffsetRange possibleOffsets, long steadyOffsetMicros, long shiftMicros) {
    public long sizeMicros() {
      return Math.abs(shiftMicros);
    }
  }

  private final List<OffsetRange> ranges = new ArrayList<>();

  public void addVoter(@Nullable OffsetRange offsets) {
    if (offsets != null && offsets.isExact()) {
      ranges.add(offsets);
    }
  }

  public boolean isEmpty() {
    return ranges.isEmpty();
  }

  /** Returns null unless every steady clock contradicts {@code wallOffsets}. */
  public @Nullable Step findStep(OffsetRange wallOffsets) {
    OffsetRange latest = null;
    OffsetRange possible = wallOffsets;
    for (OffsetRange range : ranges) {
      if (range.getGapTo(wallOffsets) <= TOLERANCE_MICROS) {
        return null;
      }
      possible = possible.extendTo(range);

      if (latest == null || range.minMicros() > latest.minMicros()) {
        latest = range;
      }
    }
    return latest == null
        ? null
        : new Step(
            possible,
            latest.minMicros(),
            Long.signum(wallOffsets.minMicros() - latest.minMicros())
                * latest.getGapTo(wallOffsets));
  }
}
