package io.rejoindb.records.type.collection;

/** The {@code count} ranks from {@code start} on, in ascending or descending order. */
public record RankRange(long start, long count, boolean isDescending) {
  /** Returns the ascending ranks from {@code start} up to, but without, {@code end}. */
  public static RankRange between(long start, long end) {
    return new RankRange(start, Math.max(0, end - start), false);
  }

  /** Resolves two inclusive indexes, of which a negative one counts from the end. */
  public static RankRange ofIndexes(long firstIndex, long lastIndex, long elementCount) {
    long first = firstIndex < 0 ? firstIndex + elementCount : firstIndex;
    long last = lastIndex < 0 ? lastIndex + elementCount : lastIndex;
    return between(Math.clamp(first, 0, elementCount), Math.clamp(last, -1, elementCount - 1) + 1);
  }

  /** Returns up to {@code count} ranks at one end of a collection, the outermost first. */
  public static RankRange atEnd(boolean isLastEnd, long count, long elementCount) {
    return new RankRange(0, elementCount, isLastEnd).slice(0, count);
  }

  public RankRange reverse() {
    return new RankRange(start, count, !isDescending);
  }

  /** Skips {@code offset} ranks in this range's order, and keeps up to {@code maxCount}. */
  public RankRange slice(long offset, long maxCount) {
    long skippedCount = Math.min(offset, count);
    long keptCount = Math.min(maxCount, count - skippedCount);
    return new RankRange(
        isDescending ? start + count - skippedCount - keptCount : start + skippedCount,
        keptCount,
        isDescending);
  }

  /** Returns the rank at {@code index} in this range's order. */
  public long getRank(long index) {
    return isDescending ? start + count - 1 - index : start + index;
  }
}
