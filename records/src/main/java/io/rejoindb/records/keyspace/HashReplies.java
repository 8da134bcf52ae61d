package io.rejoindb.records.keyspace;

import io.rejoindb.records.row.ChunkedValue;
import io.rejoindb.records.row.RowKeys;
import io.rejoindb.records.row.StoredRecord;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.feed.HashField;
import io.rejoindb.store.RowCursor;
import io.rejoindb.store.RowFamily;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowRange;
import java.util.ArrayList;
import java.util.List;
import java.util.ListIterator;
import org.jspecify.annotations.Nullable;

/** Makes replies of the fields of a hash. Those of a large reply are streamed. */
public final class HashReplies {
  /** What a listing has of each field. */
  public enum Content {
    NAMES,
    VALUES,
    NAMES_AND_VALUES
  }

  private HashReplies() {}

  /** Returns an array with the value of each of {@code names}, or nil where there is none. */
  public static Reply readFields(
      KeyspaceReader keyspace, @Nullable StoredRecord hash, List<byte[]> names) {
    ListIterator<byte[]> remainingNames = names.listIterator();
    ElementReader reader =
        new ElementReader() {
          private @Nullable HashReader fields;

          @Override
          Reply readElement(KeyspaceReader state) {
            if (fields == null) {
              fields = state.openHash(hash);
            }
            return readField(state, fields, remainingNames.next());
          }

          @Override
          List<RowRange> listRanges() {
            return hash == null || hash.isSmallHash()
                ? List.of()
                : viewFieldRanges(hash, names.subList(remainingNames.nextIndex(), names.size()));
          }

          @Override
          void suspend() {
            fields = null;
          }
        };
    return reader.readAggregate(keyspace, names.size(), false);
  }

  /** Returns all fields of {@code hash}: a map of names and values, or an array of either. */
  public static Reply listFields(
      KeyspaceReader keyspace, @Nullable StoredRecord hash, Content content) {
    boolean isMap = content == Content.NAMES_AND_VALUES;
    if (hash != null && !hash.isSmallHash()) {
      long elementCount = hash.getLargeHashFieldCount() * (isMap ? 2 : 1);
      return new FieldScanReader(hash, content).readAggregate(keyspace, elementCount, isMap);
    }
    List<Reply> elements = new ArrayList<>();
    for (HashField field : keyspace.openHash(hash).smallFields) {
      if (content != Content.VALUES) {
        elements.add(ValueReplies.holdBytes(keyspace, field.name()));
      }
      if (content != Content.NAMES) {
        elements.add(ValueReplies.holdBytes(keyspace, field.value()));
      }
    }
    return isMap ? Reply.map(elements) : Reply.array(elements);
  }

  /** Returns the value of the field {@code name} of {@code hash}, or nil. */
  public static Reply readField(KeyspaceReader keyspace, HashReader hash, byte[] name) {
    if (hash.fieldPrefix == null) {
      byte[] value = hash.getValue(name);
      return value == null
          ? ValueReplies.readNull(keyspace)
          : ValueReplies.holdBytes(keyspace, value);
    }
    RowKey key = RowKeys.forField(hash.fieldPrefix, name);
    byte[] row = keyspace.getRows().getValue(key);
    return row == null ? ValueReplies.readNull(keyspace) : readValue(keyspace, hash, key, row);
  }

  private static Reply readValue(KeyspaceReader keyspace, HashReader hash, RowKey key, byte[] row) {
    ChunkedValue chunked = hash.findChunkedValue(key, row);
    return chunked == null
        ? ValueReplies.readRow(keyspace, key, row, 0, row.length)
        : ValueReplies.readChunks(keyspace, chunked, 0, chunked.length());
  }

  private static List<RowRange> viewFieldRanges(StoredRecord hash, List<byte[]> names) {
    byte[] prefix = hash.getFieldPrefix();
    return ElementReader.viewRanges(
        listChunkRanges(hash), names, name -> RowKeys.forField(prefix, name));
  }

  private static List<RowRange> listChunkRanges(StoredRecord hash) {
    return hash.getLargeHashChunkCount() == 0
        ? List.of()
        : List.of(
            RowRange.ofPrefix(RowKeys.forChunkedField(hash.getFieldPrefix()).bytes()),
            RowFamily.CHUNK.getRange());
  }

  private static final class FieldScanReader extends RowScanReader {
    private final StoredRecord hash;
    private final Content content;
    private boolean isNameRead;

    FieldScanReader(StoredRecord hash, Content content) {
      super(RowRange.ofPrefix(hash.getFieldPrefix()));
      this.hash = hash;
      this.content = content;
    }

    @Override
    Reply readElement(KeyspaceReader keyspace) {
      RowCursor row = seekRow(keyspace);
      boolean isName = content != Content.VALUES && !isNameRead;
      isNameRead = isName && content == Content.NAMES_AND_VALUES;
      if (!isNameRead) {
        consumeRow();
      }
      return isName
          ? ValueReplies.holdBytes(keyspace, getRowKey().getSuffix(RowKeys.FIELD_NAME_OFFSET))
          : readValue(keyspace, keyspace.openHash(hash), getRowKey(), row.getValue());
    }

    @Override
    List<RowRange> listRanges() {
      List<RowRange> ranges = new ArrayList<>(listChunkRanges(hash));
      ranges.add(RowRange.ofPrefix(hash.getFieldPrefix()));
      return ranges;
    }
  }
}
