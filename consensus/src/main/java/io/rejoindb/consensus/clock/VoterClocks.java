package io.rejoindb.consensus.clock;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The clocks of the live data voters, the leader's included, and what follows from them. */
public final class VoterClocks {
  /** Clocks that differ by less may be treated as equal. */
  private static final long TOLERANCE_MICROS = 50_000;

  private final int majority;
  private final long ownOffsetMicros;
  private final List<OffsetRange> ranges = new ArrayList<>();
  private boolean answerPending;

  /** Starts with the leader's clock. {@code majority} is that of the data seats. */
  public VoterClocks(int majority, long ownOffsetMicros) {
    this.majority = majority;
    this.ownOffsetMicros = ownOffsetMicros;
    ranges.add(new OffsetRange(ownOffsetMicros, ownOffsetMicros));
  }

  /** Adds the measured clock of a voter, or counts it as pending if {@code offsets} is null. */
  public void addVoter(@Nullable OffsetRange offsets) {
    if (offsets == null) {
      answerPending = true;
    } else {
      ranges.add(offsets);
    }
  }

  /**
   * Returns the offset that a majority has reached and the one that a majority has not passed, or
   * null if more answers are needed.
   */
  public @Nullable OffsetRange findAgreedOffsets() {
    if (ranges.size() < majority || (answerPending && !isConclusive())) {
      return null;
    }
    return new OffsetRange(
        selectValue(OffsetRange::minMicros, ranges.size() - majority),
        selectValue(this::estimateOffset, majority - 1));
  }

  public boolean isAnswerPending() {
    return answerPending;
  }

  /** Returns the offset from which skews are measured. Of two in the middle, the leader's wins. */
  public long getMedianOffset() {
    return Math.clamp(
        ownOffsetMicros,
        selectValue(this::estimateOffset, (ranges.size() - 1) / 2),
        selectValue(this::estimateOffset, ranges.size() / 2));
  }

  /** Returns false if a wrong clock decides one of the bounds, so another answer would move it. */
  private boolean isConclusive() {
    return ranges.size() >= majority
        && selectValue(OffsetRange::minMicros, majority - 1)
            <= selectValue(OffsetRange::maxMicros, ranges.size() - majority) + TOLERANCE_MICROS;
  }

  /**
   * Returns the upper bound, or the leader's offset if {@code range} is consistent with it. So the
   * network's delay does not enter a time to live while the clocks are synchronized.
   */
  private long estimateOffset(OffsetRange range) {
    boolean matchesOwnClock =
        range.getDistanceFrom(ownOffsetMicros) == 0
            && range.maxMicros() - ownOffsetMicros <= TOLERANCE_MICROS;
    return matchesOwnClock ? ownOffsetMicros : range.maxMicros();
  }

  /** Returns the value at {@code index} in ascending order. */
  private long selectValue(ToLongFunction<OffsetRange> getValue, int index) {
    long[] values = new long[ranges.size()];
    Arrays.setAll(values, i -> getValue.applyAsLong(ranges.get(i)));
    Arrays.sort(values);
    return values[index];
  }
}
