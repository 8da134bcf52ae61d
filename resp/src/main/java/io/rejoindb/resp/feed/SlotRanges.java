package io.rejoindb.resp.feed;

import io.rejoindb.resp.HashSlots;
import java.util.Arrays;
import java.util.BitSet;
import java.util.StringJoiner;

/** The text form of a set of slots, such as {@code 0-99,200-200}. */
public final class SlotRanges {
  private SlotRanges() {}

  public static String formatSlots(BitSet slots) {
    StringJoiner text = new StringJoiner(",");
    for (int first = slots.nextSetBit(0); first >= 0; ) {
      int end = slots.nextClearBit(first);
      text.add(first + "-" + (end - 1));
      first = slots.nextSetBit(end);
    }
    return text.toString();
  }

  /** Parses {@code text}, or throws an {@link IllegalArgumentException}. */
  public static BitSet parseSlots(String text) {
    BitSet slots = new BitSet();
    for (String range : text.isEmpty() ? new String[0] : text.split(",", -1)) {
      int[] ends = Arrays.stream(range.split("-", -1)).mapToInt(Integer::parseInt).toArray();
      if (ends.length != 2 || ends[0] > ends[1] || ends[1] >= HashSlots.SLOT_COUNT) {
        throw new IllegalArgumentException("invalid slot range " + range);
      }
      slots.set(ends[0], ends[1] + 1);
    }
    return slots;
  }
}
