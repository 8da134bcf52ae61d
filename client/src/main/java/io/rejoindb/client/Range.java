package io.rejoindb.client;

import org.jspecify.annotations.Nullable;

/** An immutable query for the keys of one partition that share a prefix, in bytewise order. */
public final class Range {
  private static final int DEFAULT_LIMIT = 100;
  private static final int LONG_PAGE_ROWS = 32;

  private final String prefix;
  private final byte @Nullable [] afterKey;
  private final @Nullable String beforeKey;
  private final int limit;
  private final boolean isReversed;

  private Range(
      String prefix,
      byte @Nullable [] afterKey,
      @Nullable String beforeKey,
      int limit,
      boolean isReversed) {
    this.prefix = prefix;
    this.afterKey = afterKey;
    this.beforeKey = beforeKey;
    this.limit = limit;
    this.isReversed = isReversed;
  }

  /** Returns the ascending range of keys that start with {@code prefix}, which has a hash tag. */
  public static Range ofPrefix(String prefix) {
    return new Range(prefix, null, null, DEFAULT_LIMIT, false);
  }

  /** Returns a copy that starts after {@code key}, in the direction of the scan. */
  public Range after(String key) {
    return after(Arguments.encode(key));
  }

  Range after(byte[] key) {
    return new Range(prefix, key, beforeKey, limit, isReversed);
  }

  /** Returns a copy that ends before {@code key}, in the direction of the scan. */
  public Range before(String key) {
    return new Range(prefix, afterKey, key, limit, isReversed);
  }

  /** Returns a copy with at most {@code rowCount} rows in a page. Default: 100. */
  public Range limit(int rowCount) {
    return new Range(prefix, afterKey, beforeKey, rowCount, isReversed);
  }

  /** Returns a copy in descending order. */
  public Range descending() {
    return new Range(prefix, afterKey, beforeKey, limit, true);
  }

  boolean isLong() {
    return limit > LONG_PAGE_ROWS;
  }

  Arguments toArguments() {
    Arguments arguments = new Arguments("RJ.RANGE", prefix, "LIMIT").add(limit);
    if (afterKey != null) {
      arguments.add("AFTER").add(afterKey);
    }
    if (beforeKey != null) {
      arguments.add("BEFORE").add(beforeKey);
    }
    return isReversed ? arguments.add("REVERSE") : arguments;
  }
}
