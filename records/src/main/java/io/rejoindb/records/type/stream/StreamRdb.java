package io.rejoindb.records.type.stream;

import static java.util.Objects.requireNonNull;

import io.rejoindb.records.rdb.ListpackWriter;
import io.rejoindb.records.rdb.PackedReader;
import io.rejoindb.records.rdb.RdbInput;
import io.rejoindb.records.rdb.RdbOutput;
import io.rejoindb.records.type.collection.CollectionReader;
import io.rejoindb.records.type.collection.RankRange;
import io.rejoindb.records.type.stream.StreamSchema.Activity;
import io.rejoindb.records.type.stream.StreamSchema.Cursor;
import io.rejoindb.records.type.stream.StreamSchema.Delivery;
import io.rejoindb.records.type.stream.StreamSchema.Metadata;
import io.rejoindb.resp.feed.HashField;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Converts between the elements of a stream and RDB, which has three revisions of that type. */
public final class StreamRdb {
  private static final int ID_BYTES = 2 * Long.BYTES;
  private static final int DELETED_FLAG = 1;

  /** The entry has the field names of its node. */
  private static final int SHARED_FIELDS_FLAG = 2;

  private static final int ENTRIES_PER_NODE = 100;

  /** Roughly the heap of a pending entry or a field name while it is read. */
  private static final int OBJECT_BYTES = 128;

  private final RdbInput input;
  private final int revision;
  private final Consumer<HashField> sink;
  private StreamId firstId = StreamId.MIN;
  private StreamId topId = StreamId.MIN;
  private long entryCount;

  private StreamRdb(RdbInput input, int revision, Consumer<HashField> sink) {
    this.input = input;
    this.revision = revision;
    this.sink = sink;
  }

  /** Passes the elements of a stream in {@code revision} 1, 2 or 3 to {@code sink}. */
  public static void readStream(RdbInput input, int revision, Consumer<HashField> sink) {
    new StreamRdb(input, revision, sink).readElements();
  }

  /** Writes revision 3. */
  public static void writeStream(CollectionReader elements, RdbOutput output) {
    StoredStream stream = new StoredStream(elements);
    RankRange ranks = stream.entries.findRanks();
    output.writeLength(Math.ceilDiv(ranks.count(), ENTRIES_PER_NODE));
    for (long offset = 0; offset < ranks.count(); offset += ENTRIES_PER_NODE) {
      writeNode(stream, stream.entries.listIds(ranks.slice(offset, ENTRIES_PER_NODE)), output);
    }
    Metadata metadata = stream.getMetadata();
    output.writeLength(ranks.count());
    List.of(metadata.lastId(), stream.getFirstId(), metadata.maxDeletedId())
        .forEach(id -> writeId(id, output));
    List<String> groupNames = stream.listGroupNames();
    output.writeLength(metadata.addedCount()).writeLength(groupNames.size());
    groupNames.forEach(name -> writeGroup(new ConsumerGroup(stream, name), output));
  }

  private void readElements() {
    for (int count = input.readCount(); count > 0; count--) {
      readNode(
          decodeId(input.readString()),
          new PackedReader(PackedReader.Format.LISTPACK, input.readString()));
    }
    RdbInput.checkFormat(input.readLength() == entryCount);
    Metadata metadata = new Metadata(readId(), StreamId.MIN, entryCount);
    if (revision > 1) {
      var _ = readId();
      metadata = new Metadata(metadata.lastId(), readId(), input.readLength());
    }
    RdbInput.checkFormat(!metadata.lastId().isBefore(topId));
    addElement(StreamSchema.METADATA_NAME, metadata.encode());
    for (int count = input.readCount(); count > 0; count--) {
      readGroup(
          StreamSchema.toText(input.readString()), new ReadCounter(metadata, entryCount, firstId));
    }
  }

  private void readNode(StreamId baseId, PackedReader node) {
    long count = node.readLong() + node.readLong();
    List<byte[]> sharedNames = readWords(node, node.readLong(), List.of());
    RdbInput.checkFormat(node.readLong() == 0);
    for (; count > 0; count--) {
      long flags = node.readLong();
      StreamId id =
          new StreamId(baseId.millis() + node.readLong(), baseId.sequence() + node.readLong());
      List<byte[]> words =
          (flags & SHARED_FIELDS_FLAG) != 0
              ? readWords(node, sharedNames.size(), sharedNames)
              : readWords(node, 2 * node.readLong(), List.of());
      var _ = node.readLong();
      if ((flags & DELETED_FLAG) == 0) {
        RdbInput.checkFormat(topId.isBefore(id));
        firstId = entryCount == 0 ? id : firstId;
        topId = id;
        entryCount++;
        addElement(id.toString(), EntryFields.encode(words));
      }
    }
    RdbInput.checkFormat(!node.hasElement());
  }

  /** Reads {@code count} words, and puts each behind one of {@code names}, unless that is empty. */
  private List<byte[]> readWords(PackedReader node, long count, List<byte[]> names) {
    List<byte[]> words = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      input.countMemory(OBJECT_BYTES);
      if (!names.isEmpty()) {
        words.add(names.get(index));
      }
      words.add(node.readElement());
    }
    return words;
  }

  private void readGroup(String name, ReadCounter counter) {
    StreamId lastId = readId();
    addElement(
        StreamSchema.GROUP_PREFIX + name,
        new Cursor(lastId, revision > 1 ? input.readLength() : counter.countAddedUpTo(lastId))
            .encode());
    Map<StreamId, Delivery> unownedDeliveries = new TreeMap<>();
    for (int count = input.readCount(); count > 0; count--) {
      input.countMemory(OBJECT_BYTES);
      unownedDeliveries.put(
          decodeId(input.readBytes(ID_BYTES)),
          new Delivery(input.readInteger(Long.BYTES), input.readLength(), ""));
    }
    String group = StreamSchema.delimitName(name);
    for (int consumerCount = input.readCount(); consumerCount > 0; consumerCount--) {
      String consumer = StreamSchema.toText(input.readString());
      long seenMillis = input.readInteger(Long.BYTES);
      addElement(
          StreamSchema.CONSUMER_PREFIX + group + consumer,
          new Activity(seenMillis, revision > 2 ? input.readInteger(Long.BYTES) : seenMillis)
              .encode());
      for (int count = input.readCount(); count > 0; count--) {
        StreamId id = decodeId(input.readBytes(ID_BYTES));
        Delivery delivery = unownedDeliveries.remove(id);
        if (delivery == null) {
          throw RdbInput.createFormatError();
        }
        addElement(
            StreamSchema.PENDING_PREFIX + group + id.formatSortable(),
            new Delivery(delivery.timeMillis(), delivery.count(), consumer).encode());
        addElement(
            StreamSchema.OWNED_PREFIX
                + group
                + StreamSchema.delimitName(consumer)
                + id.formatSortable(),
            new byte[0]);
      }
    }
    RdbInput.checkFormat(unownedDeliveries.isEmpty());
  }

  private StreamId readId() {
    return new StreamId(input.readLength(), input.readLength());
  }

  private void addElement(String name, byte[] value) {
    sink.accept(new HashField(StreamSchema.toBytes(name), value));
  }

  private static void writeNode(StoredStream stream, List<StreamId> ids, RdbOutput output) {
    StreamId baseId = ids.getFirst();
    // No entry is deleted, and the node has no field names.
    ListpackWriter node =
        new ListpackWriter().addInteger(ids.size()).addInteger(0).addInteger(0).addInteger(0);
    for (StreamId id : ids) {
      byte[] value = requireNonNull(stream.elements.getValue(StreamSchema.toBytes(id.toString())));
      int wordCount = EntryFields.countWords(value);
      node.addInteger(0)
          .addInteger(id.millis() - baseId.millis())
          .addInteger(id.sequence() - baseId.sequence())
          .addInteger(wordCount / 2);
      EntryFields.visitWords(value, word -> node.addString(word.toBytes()));
      node.addInteger(wordCount + 4L);
    }
    output.writeString(encodeId(baseId)).writeString(node.toBytes());
  }

  private static void writeGroup(ConsumerGroup group, RdbOutput output) {
    writeId(group.getCursor().lastId(), output.writeString(StreamSchema.toBytes(group.name)));
    List<StreamId> pendingIds = group.pending.listIds(group.pending.findRanks());
    output.writeLength(group.getCursor().readCount()).writeLength(pendingIds.size());
    for (StreamId id : pendingIds) {
      Delivery delivery = requireNonNull(group.findDelivery(id));
      output
          .writeBytes(encodeId(id))
          .writeInteger(delivery.timeMillis(), Long.BYTES)
          .writeLength(delivery.count());
    }
    List<String> consumers = group.consumers.listSuffixes();
    output.writeLength(consumers.size());
    for (String consumer : consumers) {
      Activity activity = requireNonNull(group.findActivity(consumer));
      Section owned = group.getPendingOf(consumer);
      output
          .writeString(StreamSchema.toBytes(consumer))
          .writeInteger(activity.seenMillis(), Long.BYTES)
          .writeInteger(activity.activeMillis(), Long.BYTES)
          .writeLength(owned.countElements());
      owned.listIds(owned.findRanks()).forEach(id -> output.writeBytes(encodeId(id)));
    }
  }

  private static void writeId(StreamId id, RdbOutput output) {
    output.writeLength(id.millis()).writeLength(id.sequence());
  }

  private static byte[] encodeId(StreamId id) {
    return ByteBuffer.allocate(ID_BYTES).putLong(id.millis()).putLong(id.sequence()).array();
  }

  private static StreamId decodeId(byte[] bytes) {
    RdbInput.checkFormat(bytes.length == ID_BYTES);
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    return new StreamId(buffer.getLong(), buffer.getLong());
  }
}
