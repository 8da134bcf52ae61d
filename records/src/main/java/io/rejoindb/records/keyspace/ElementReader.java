package io.rejoindb.records.keyspace;

import io.rejoindb.resp.Reply;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowRange;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * Reads the elements of an array or a map, in order. The first are read while the command executes;
 * those of a large reply follow from a pinned state, as the client takes them.
 */
abstract class ElementReader {
  /** Returns the next element. It must not throw a {@link CommandException} of its own. */
  abstract Reply readElement(KeyspaceReader keyspace);

  /** Returns ranges that hold all rows of the remaining elements. */
  abstract List<RowRange> listRanges();

  /** Closes any cursor. The next element may be read from another reader of the same state. */
  void suspend() {}

  /** Returns the array, or if {@code isMap} the map, of the next {@code elementCount} elements. */
  final Reply readAggregate(KeyspaceReader keyspace, long elementCount, boolean isMap) {
    List<Reply> elements = new ArrayList<>();
    long startBytes = keyspace.getReadBytes();
    try {
      while (elements.size() < elementCount
          && keyspace.canInlineElement(keyspace.getReadBytes() - startBytes)) {
        elements.add(readElement(keyspace));
      }
    } finally {
      suspend();
    }
    long streamedCount = elementCount - elements.size();
    if (streamedCount == 0) {
      return isMap ? Reply.map(elements) : Reply.array(elements);
    }
    PinnedKeyspace pinned =
        new PinnedKeyspace(keyspace.pinRows(listRanges(), 0), keyspace.getMetadata().clockMillis);
    return new Reply.StreamedAggregate(isMap, elements, streamedCount, pinned.createSource(this));
  }

  /**
   * Returns {@code sharedRanges}, followed by the row of each of {@code names}. It is a view, since
   * only a writer iterates over the ranges.
   */
  static List<RowRange> viewRanges(
      List<RowRange> sharedRanges, List<byte[]> names, Function<byte[], RowKey> toRowKey) {
    return new AbstractList<>() {
      @Override
      public RowRange get(int index) {
        return index < sharedRanges.size()
            ? sharedRanges.get(index)
            : RowRange.ofRow(toRowKey.apply(names.get(index - sharedRanges.size())));
      }

      @Override
      public int size() {
        return sharedRanges.size() + names.size();
      }
    };
  }
}
