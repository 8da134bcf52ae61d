package io.rejoindb.config;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A set of hash slots. Its ranges are sorted, and neither overlap nor touch. */
public record SlotSet(List<SlotRange> ranges) {

  public static final SlotSet EMPTY = new SlotSet(List.of());
  public static final SlotSet ALL = ofRange(0, ClusterLayout.SLOT_COUNT - 1);

  /** Creates the union of {@code ranges}, which may be in any order. */
  public SlotSet {
    ranges = listRanges(toBits(requireNonNull(ranges, "ranges is missing")));
  }

  public static SlotSet ofRange(int first, int last) {
    return new SlotSet(List.of(new SlotRange(first, last)));
  }

  /** Parses text such as {@code 0-99,200}. */
  public static SlotSet parse(String text) {
    List<SlotRange> ranges = new ArrayList<>();
    for (String range : text.split(",", -1)) {
      if (!range.strip().matches("[0-9]{1,5}(-[0-9]{1,5})?")) {
        throw new IllegalArgumentException(
            "expected slots such as 0-99,200, but got \"" + text + "\"");
      }
      String[] bounds = range.strip().split("-", -1);
      ranges.add(
          new SlotRange(Integer.parseInt(bounds[0]), Integer.parseInt(bounds[bounds.length - 1])));
    }
    return new SlotSet(ranges);
  }

  public static SlotSet ofBits(BitSet bits) {
    return new SlotSet(listRanges(bits));
  }

  public boolean contains(int slot) {
    return findIndex(ranges, range -> range, slot) >= 0;
  }

  public boolean containsAll(SlotSet other) {
    return other.subtract(this).isEmpty();
  }

  public boolean intersects(SlotSet other) {
    return toBits().intersects(other.toBits());
  }

  public boolean isEmpty() {
    return ranges.isEmpty();
  }

  public SlotSet union(SlotSet other) {
    return new SlotSet(Stream.concat(ranges.stream(), other.ranges.stream()).toList());
  }

  public SlotSet intersect(SlotSet other) {
    return subtract(subtract(other));
  }

  public SlotSet subtract(SlotSet other) {
    BitSet bits = toBits();
    bits.andNot(other.toBits());
    return ofBits(bits);
  }

  public BitSet toBits() {
    return toBits(ranges);
  }

  private static BitSet toBits(List<SlotRange> ranges) {
    BitSet bits = new BitSet();
    for (SlotRange range : ranges) {
      if (range.first() < 0
          || range.first() > range.last()
          || range.last() >= ClusterLayout.SLOT_COUNT) {
        throw new IllegalArgumentException(
            "slot range %s must be ascending and within 0-%d"
                .formatted(range, ClusterLayout.SLOT_COUNT - 1));
      }
      bits.set(range.first(), range.last() + 1);
    }
    return bits;
  }

  @Override
  public String toString() {
    return ranges.stream().map(SlotRange::toString).collect(Collectors.joining(","));
  }

  /** Returns the index of the element of {@code sorted} whose range has {@code slot}, or -1. */
  static <T> int findIndex(List<T> sorted, Function<T, SlotRange> toRange, int slot) {
    for (int low = 0, high = sorted.size() - 1; low <= high; ) {
      int middle = (low + high) >>> 1;
      SlotRange range = toRange.apply(sorted.get(middle));
      if (slot < range.first()) {
        high = middle - 1;
      } else if (slot > range.last()) {
        low = middle + 1;
      } else {
        return middle;
      }
    }
    return -1;
  }

  private static List<SlotRange> listRanges(BitSet bits) {
    List<SlotRange> ranges = new ArrayList<>();
    for (int first = bits.nextSetBit(0); first >= 0; ) {
      int end = bits.nextClearBit(first);
      ranges.add(new SlotRange(first, end - 1));
      first = bits.nextSetBit(end);
    }
    return List.copyOf(ranges);
  }
}
