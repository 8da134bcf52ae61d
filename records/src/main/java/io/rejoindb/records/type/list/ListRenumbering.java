package io.rejoindb.records.type.list;

import io.rejoindb.records.type.collection.CollectionEditor;
import io.rejoindb.resp.feed.HashField;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Gives new positions to the neighbors of an index at which {@link ListPosition} has none left. */
final class ListRenumbering {
  /** Each doubling of the range must shorten its positions by this much, so large ones are rare. */
  private static final int SHORTENING_BYTES = 8;

  private ListRenumbering() {}

  /** Renumbers the smallest range around {@code index} whose positions get short enough. */
  static void makeRoomAt(CollectionEditor list, long index) {
    long elementCount = list.getElementCount();
    int maxLength = ListPosition.MAX_BYTES - 4 * SHORTENING_BYTES;
    for (long radius = 4; ; radius *= 2, maxLength -= SHORTENING_BYTES) {
      long start = Math.max(0, index - radius);
      long end = Math.min(elementCount, index + radius);
      list.countHeldBytes((end - start) * maxLength);
      List<byte[]> positions = new ArrayList<>();
      if (tryAddPositions(
          start == 0 ? null : list.getNameAt(start - 1),
          end == elementCount ? null : list.getNameAt(end),
          end - start,
          maxLength,
          positions)) {
        List<HashField> elements = list.readRanks(start, end - start);
        elements.forEach(element -> list.removeElement(element.name()));
        for (int offset = 0; offset < elements.size(); offset++) {
          list.putElement(positions.get(offset), elements.get(offset).value());
        }
        return;
      }
    }
  }

  /**
   * Adds {@code count} ascending positions between two, by bisection, unless one exceeds {@code
   * maxLength}.
   */
  private static boolean tryAddPositions(
      byte @Nullable [] previous,
      byte @Nullable [] next,
      long count,
      int maxLength,
      List<byte[]> positions) {
    if (count == 0) {
      return true;
    }
    byte[] middle = ListPosition.findBetween(previous, next);
    if (middle == null
        || middle.length > maxLength
        || !tryAddPositions(previous, middle, count / 2, maxLength, positions)) {
      return false;
    }
    positions.add(middle);
    return tryAddPositions(middle, next, count - count / 2 - 1, maxLength, positions);
  }
}
