package io.rejoindb.records.type.stream;

import io.rejoindb.commands.reply.ReplySizes;
import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.records.reply.ValueReplies;
import io.rejoindb.records.type.collection.CollectionEditor;
import io.rejoindb.records.type.collection.CollectionReader;
import io.rejoindb.records.type.collection.CollectionReplies;
import io.rejoindb.records.type.collection.RankRange;
import io.rejoindb.records.type.collection.StoredElement;
import io.rejoindb.records.type.stream.StreamSchema.Metadata;
import io.rejoindb.resp.Reply;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One stream, which may be missing. Only one from {@link #openForWriting} can be changed. */
final class StoredStream {
  final CollectionReader elements;
  final Section entries;
  private @Nullable Metadata metadata;

  StoredStream(CollectionReader elements) {
    this.elements = elements;
    entries = new Section(elements, StreamSchema.ENTRY_PREFIX);
  }

  static StoredStream open(KeyspaceReader keyspace, byte[] key) {
    return new StoredStream(StreamType.INSTANCE.openReader(keyspace, key));
  }

  static StoredStream openForWriting(KeyspaceWriter keyspace, byte[] key) {
    return new StoredStream(StreamType.INSTANCE.openEditor(keyspace, key));
  }

  /** Returns the time for ids and deliveries. The request is refused while the clocks disagree. */
  static long getTimeMillis(KeyspaceReader keyspace) {
    return keyspace.getExactTime().reachedMillis();
  }

  boolean exists() {
    return !elements.isEmpty();
  }

  long getLength() {
    return entries.countElements();
  }

  /** Returns the lowest id of an entry, or {@link StreamId#MIN} if there is none. */
  StreamId getFirstId() {
    return getLength() == 0 ? StreamId.MIN : entries.getId(0);
  }

  /** Returns the highest id of an entry, or {@link StreamId#MIN} if there is none. */
  StreamId getTopId() {
    long length = getLength();
    return length == 0 ? StreamId.MIN : entries.getId(length - 1);
  }

  Metadata getMetadata() {
    if (metadata == null) {
      byte[] value = findValue(StreamSchema.METADATA_NAME);
      // RJ.LOAD may have set only entries.
      metadata =
          value == null
              ? new Metadata(getTopId(), StreamId.MIN, getLength())
              : Metadata.decode(value);
    }
    return metadata;
  }

  /** Also creates the stream, which this element keeps in existence without entries. */
  void setMetadata(Metadata updated) {
    metadata = updated;
    putValue(StreamSchema.METADATA_NAME, updated.encode());
  }

  boolean hasEntry(StreamId id) {
    return elements
        .getRanks()
        .containsKey(StreamSchema.toBytes(StreamSchema.ENTRY_PREFIX + id.formatSortable()));
  }

  /** Returns the id and the fields of an entry, which are nil if it has been deleted. */
  Reply readEntry(StreamId id) {
    byte[] name = StreamSchema.toBytes(id.toString());
    StoredElement element = elements.findStoredElement(name);
    elements.countHeldBytes(3L * ReplySizes.ELEMENT_OVERHEAD_BYTES);
    if (element != null && element.getValueLength() > ValueReplies.MAX_UNSTREAMED_BYTES) {
      return Reply.array(id.toReply(), EntryFields.readWords(elements.getKeyspace(), element));
    }
    byte[] value =
        element == null
            ? elements.findPackedValue(name)
            : element.readValue(elements.getKeyspace());
    if (value == null) {
      return Reply.array(id.toReply(), Reply.NULL_ARRAY);
    }
    List<Reply> fields = new ArrayList<>();
    EntryFields.visitWords(value, fields::add);
    elements.countHeldBytes(
        value.length + (long) fields.size() * ReplySizes.ELEMENT_OVERHEAD_BYTES);
    return Reply.array(id.toReply(), Reply.array(fields));
  }

  /** Returns the number of field names and values of an entry, or 0 if it has been deleted. */
  int countWords(StreamId id) {
    byte[] name = StreamSchema.toBytes(id.toString());
    StoredElement element = elements.findStoredElement(name);
    if (element != null) {
      return EntryFields.countWords(elements.getKeyspace(), element);
    }
    byte[] value = elements.findPackedValue(name);
    return value == null ? 0 : EntryFields.countWords(value);
  }

  /** Returns the entries with {@code ranks}. It must precede any change of this stream. */
  Reply readEntries(RankRange ranks) {
    return CollectionReplies.readRanked(
        elements,
        ranks.count(),
        Reply.AggregateKind.ARRAY,
        (state, index) -> {
          StoredStream stream = new StoredStream(state);
          return stream.readEntry(stream.entries.getId(ranks.getRank(index)));
        });
  }

  List<String> listGroupNames() {
    return new Section(elements, StreamSchema.GROUP_PREFIX).listSuffixes();
  }

  byte @Nullable [] findValue(String name) {
    byte[] row = elements.findRow(StreamSchema.toBytes(name));
    // Only RJ.LOAD can make another element than an entry so large that it has chunks.
    return row != null && row.length == 0 ? elements.getValue(StreamSchema.toBytes(name)) : row;
  }

  void putValue(String name, byte[] value) {
    getEditor().putElement(StreamSchema.toBytes(name), value);
  }

  boolean removeValue(String name) {
    return getEditor().removeElement(StreamSchema.toBytes(name));
  }

  void removeRanks(RankRange ranks) {
    getEditor().removeRanks(ranks.start(), ranks.count());
  }

  void save() {
    getEditor().save();
  }

  private CollectionEditor getEditor() {
    return (CollectionEditor) elements;
  }
}
