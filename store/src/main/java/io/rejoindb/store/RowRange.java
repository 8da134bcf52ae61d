package io.rejoindb.store;

import java.util.Arrays;

/** The rows from {@code start}, inclusive, to {@code end}, exclusive. */
public record RowRange(RowKey start, RowKey end) {
  /** Returns the range of all keys that start with {@code prefix}, which begins with a family. */
  public static RowRange ofPrefix(byte[] prefix) {
    int length = prefix.length;
    while (prefix[length - 1] == (byte) 0xff) {
      length--;
    }
    byte[] end = Arrays.copyOf(prefix, length);
    end[length - 1]++;
    return new RowRange(new RowKey(prefix), new RowKey(end));
  }

  /** Returns the range that holds only the row at {@code key}. */
  public static RowRange ofRow(RowKey key) {
    return new RowRange(key, key.getSuccessor());
  }

  /** Returns the part of this range that is at or above {@code key}. */
  public RowRange startAt(RowKey key) {
    return key.compareTo(start) > 0 ? new RowRange(key, end) : this;
  }

  /** Returns the part of this range that is below {@code key}. */
  public RowRange endBefore(RowKey key) {
    return key.compareTo(end) < 0 ? new RowRange(start, key) : this;
  }

  /** Returns the part of this range that a scan passes before it reaches {@code key}. */
  public RowRange stopBefore(RowKey key, ScanOrder order) {
    return order == ScanOrder.ASCENDING ? endBefore(key) : startAt(key.getSuccessor());
  }

  /** Returns the part of this range that a scan reaches after it has passed {@code passed}. */
  public RowRange skipPast(RowRange passed, ScanOrder order) {
    return order == ScanOrder.ASCENDING ? startAt(passed.end) : endBefore(passed.start);
  }

  public boolean contains(RowKey key) {
    return key.compareTo(start) >= 0 && key.compareTo(end) < 0;
  }

  public boolean isEmpty() {
    return start.compareTo(end) >= 0;
  }
}
