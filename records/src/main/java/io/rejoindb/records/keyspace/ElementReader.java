package io.rejoindb.records.keyspace;

import io.rejoindb.records.store.RowRange;
import io.rejoindb.resp.Reply;
import java.util.ArrayList;
import java.util.List;

/**
 * Reads the elements of an array or a map, in order. The first are read while the command executes;
 * those of a large reply follow from a pinned state, as the client takes them.
 */
abstract class ElementReader {
  /** Returns the next element. It must not throw a {@link CommandException} of its own. */
  abstract Reply readElement(KeyspaceReader keyspace);

  /** Returns ranges that hold all rows of the remaining elements, at most one of each family. */
  abstract List<RowRange> listRanges();

  /** Closes any cursor. The next element may be read from another reader of the same state. */
  void suspend() {}

  /** Returns the array, or if {@code isMap} the map, of the next {@code elementCount} elements. */
  final Reply readAggregate(KeyspaceReader keyspace, long elementCount, boolean isMap) {
    List<Reply> elements = new ArrayList<>();
    long startBytes = keyspace.getReadBytes();
    try {
      while (elements.size() < elementCount && keyspace.canInline(0)) {
        elements.add(readElement(keyspace));
      }
    } finally {
      suspend();
    }
    long streamedCount = elementCount - elements.size();
    if (streamedCount == 0) {
      return isMap ? Reply.map(elements) : Reply.array(elements);
    }
    long meanBytes = (keyspace.getReadBytes() - startBytes) / Math.max(1, elements.size());
    PinnedKeyspace pinned =
        new PinnedKeyspace(
            keyspace.pinRows(listRanges(), streamedCount * meanBytes),
            keyspace.getMetadata().clockMillis);
    return new Reply.StreamedAggregate(isMap, elements, streamedCount, pinned.createSource(this));
  }
}
