package io.rejoindb.records.type.collection;

import static java.util.Objects.requireNonNull;

import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.records.reply.ElementReader;
import io.rejoindb.records.reply.RowScanReader;
import io.rejoindb.records.reply.ValueReplies;
import io.rejoindb.records.row.ElementKeys;
import io.rejoindb.records.row.LongNames;
import io.rejoindb.records.row.StoredRecord;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.Reply.AggregateKind;
import io.rejoindb.resp.feed.HashField;
import io.rejoindb.store.RowCursor;
import io.rejoindb.store.RowFamily;
import io.rejoindb.store.RowRange;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Makes replies of the elements of a collection as it was opened. Those of a large reply are
 * streamed, so a command that also changes the collection makes its reply first.
 */
public final class CollectionReplies {
  /** What a listing has of each element. */
  public enum Content {
    NAMES,
    VALUES,
    NAMES_AND_VALUES
  }

  /** Reads the element at {@code index} of a reply, from the collection in the reply's state. */
  public interface IndexedReader {
    Reply readElement(CollectionReader collection, long index);
  }

  private CollectionReplies() {}

  /** Returns an array with the value of each of {@code names}, or nil where there is none. */
  public static Reply readValues(CollectionReader collection, List<byte[]> names) {
    ElementKeys keys = collection.keys;
    LongFunction<List<RowRange>> listRanges =
        index ->
            keys == null
                ? List.of()
                : ElementReader.viewRanges(
                    listChunkRanges(collection, keys),
                    names.subList((int) index, names.size()),
                    keys::forElement);
    return new IndexedElements(
            collection, listRanges, (state, index) -> readValue(state, names.get((int) index)))
        .readAggregate(collection.keyspace, names.size(), AggregateKind.ARRAY);
  }

  /** Returns {@code elementCount} elements that {@code reader} finds by rank. */
  public static Reply readRanked(
      CollectionReader collection, long elementCount, AggregateKind kind, IndexedReader reader) {
    return new IndexedElements(collection, _ -> listAllRanges(collection), reader)
        .readAggregate(collection.keyspace, elementCount, kind);
  }

  /** Returns all elements, in the order in which they are stored. */
  public static Reply listElements(
      CollectionReader collection, Content content, AggregateKind kind) {
    if (collection.keys != null) {
      long elementCount =
          collection.getElementCount() * (content == Content.NAMES_AND_VALUES ? 2 : 1);
      return new ScannedElements(collection, collection.keys, content)
          .readAggregate(collection.keyspace, elementCount, kind);
    }
    List<Reply> elements = new ArrayList<>();
    for (HashField element : collection.packedElements) {
      if (content != Content.VALUES) {
        elements.add(holdBytes(collection, element.name()));
      }
      if (content != Content.NAMES) {
        elements.add(holdBytes(collection, element.value()));
      }
    }
    return kind.createReply(elements);
  }

  /** Returns the value of the element {@code name}, or nil. */
  public static Reply readValue(CollectionReader collection, byte[] name) {
    if (collection.keys == null) {
      byte[] value = collection.findRow(name);
      return value == null
          ? ValueReplies.readNull(collection.keyspace)
          : holdBytes(collection, value);
    }
    StoredElement element = collection.findStoredElement(name);
    return element == null
        ? ValueReplies.readNull(collection.keyspace)
        : readValue(collection.keyspace, element);
  }

  /** Returns the name of the element with {@code rank}, which must exist. */
  public static Reply readNameAt(CollectionReader collection, long rank) {
    byte[] storedName = collection.getStoredNameAt(rank);
    return LongNames.isLong(storedName)
        ? collection.getStoredElement(storedName).createLongNameReply(collection.keyspace)
        : holdBytes(collection, storedName);
  }

  /** Returns {@code bytes}, which are short or already in memory, as a bulk string. */
  private static Reply holdBytes(CollectionReader collection, byte[] bytes) {
    return ValueReplies.holdBytes(collection.keyspace, bytes);
  }

  /** Counts the memory of {@code number}, and returns it. */
  public static Reply holdNumber(CollectionReader collection, Reply number) {
    collection.keyspace.countReadBytes(0);
    return number;
  }

  private static Reply readValue(KeyspaceReader keyspace, StoredElement element) {
    return element.createValueReply(keyspace, 0, element.getValueLength());
  }

  private static List<RowRange> listAllRanges(CollectionReader collection) {
    ElementKeys keys = collection.keys;
    if (keys == null) {
      return List.of();
    }
    List<RowRange> ranges = new ArrayList<>(listChunkRanges(collection, keys));
    ranges.add(keys.getRange(RowFamily.FIELD));
    if (collection.ranks != null) {
      ranges.add(keys.getRange(RowFamily.RANK_NODE));
    }
    return ranges;
  }

  private static List<RowRange> listChunkRanges(CollectionReader collection, ElementKeys keys) {
    return collection.chunkCount == 0
        ? List.of()
        : List.of(keys.getRange(RowFamily.CHUNKED_FIELD), RowFamily.CHUNK.getRange());
  }

  /** Keeps only the record between two slices of the reply. */
  private static final class IndexedElements extends ElementReader {
    private final CollectionType type;
    private final @Nullable StoredRecord record;
    private final IndexedReader reader;
    private @Nullable LongFunction<List<RowRange>> remainingRanges;
    private @Nullable CollectionReader collection;
    private long nextIndex;

    IndexedElements(
        CollectionReader collection,
        LongFunction<List<RowRange>> remainingRanges,
        IndexedReader reader) {
      this.collection = collection;
      this.remainingRanges = remainingRanges;
      this.reader = reader;
      type = collection.type;
      record = collection.record;
    }

    @Override
    protected Reply readElement(KeyspaceReader keyspace) {
      if (collection == null) {
        collection = type.createReader(keyspace, record);
      }
      return reader.readElement(collection, nextIndex++);
    }

    @Override
    protected List<RowRange> listRanges() {
      List<RowRange> ranges = requireNonNull(remainingRanges).apply(nextIndex);
      remainingRanges = null;
      return ranges;
    }

    @Override
    protected long getRetainedBytes() {
      return record == null ? 0 : (long) record.rowKey().bytes().length + record.row().length;
    }

    @Override
    protected void suspend() {
      collection = null;
    }
  }

  private static final class ScannedElements extends RowScanReader {
    private final CollectionType type;
    private final @Nullable StoredRecord record;
    private final ElementKeys keys;
    private final List<RowRange> ranges;
    private final Content content;
    private boolean isNameRead;

    ScannedElements(CollectionReader collection, ElementKeys keys, Content content) {
      super(keys.getRange(RowFamily.FIELD));
      this.keys = keys;
      this.content = content;
      type = collection.type;
      record = collection.record;
      ranges = listAllRanges(collection);
    }

    @Override
    protected Reply readElement(KeyspaceReader keyspace) {
      RowCursor row = seekRow(keyspace);
      boolean isName = content != Content.VALUES && !isNameRead;
      isNameRead = isName && content == Content.NAMES_AND_VALUES;
      if (!isNameRead) {
        consumeRow();
      }
      if (isName && !keys.hasLongName(getRowKey())) {
        return ValueReplies.holdBytes(keyspace, keys.getName(getRowKey()));
      }
      StoredElement element =
          type.createReader(keyspace, record).openElement(getRowKey(), row.getValue());
      return isName ? element.createLongNameReply(keyspace) : readValue(keyspace, element);
    }

    @Override
    protected List<RowRange> listRanges() {
      return ranges;
    }
  }
}
