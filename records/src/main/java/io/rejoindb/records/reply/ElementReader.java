package io.rejoindb.records.reply;

import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.resp.Reply;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowRange;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * Reads the elements of an aggregate, in order. The first are read while the command executes;
 * those of a large reply follow from a pinned state, as the client takes them.
 */
public abstract class ElementReader {
  /** Returns the next element. It must not throw a {@link CommandException} of its own. */
  protected abstract Reply readElement(KeyspaceReader keyspace);

  /** Returns ranges that hold all rows of the remaining elements. */
  protected abstract List<RowRange> listRanges();

  /** Returns the size of the stored data that this reader keeps between two slices. */
  protected long getRetainedBytes() {
    return 0;
  }

  /** Closes any cursor. The next element may be read from another reader of the same state. */
  protected void suspend() {}

  /** Returns an aggregate of the next {@code elementCount} elements. */
  public final Reply readAggregate(
      KeyspaceReader keyspace, long elementCount, Reply.AggregateKind kind) {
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
      return kind.createReply(elements);
    }
    Reply.ElementSource source =
        keyspace.pinElements(listRanges(), getRetainedBytes(), this::readElement, this::suspend);
    return new Reply.StreamedAggregate(kind, elements, streamedCount, source);
  }

  /**
   * Returns {@code sharedRanges}, followed by the row of each of {@code names}. It is a view, since
   * only a writer iterates over the ranges.
   */
  public static List<RowRange> viewRanges(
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
