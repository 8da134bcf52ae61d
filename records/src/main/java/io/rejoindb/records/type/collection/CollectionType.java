package io.rejoindb.records.type.collection;

import static java.util.Objects.requireNonNull;

import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.records.row.ChunkedValue;
import io.rejoindb.records.row.Encoding;
import io.rejoindb.records.row.Layout;
import io.rejoindb.records.row.LongNames;
import io.rejoindb.records.row.RecordLimits;
import io.rejoindb.records.row.RowKeys;
import io.rejoindb.records.row.StoredRecord;
import io.rejoindb.records.type.ValueType;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.feed.Change;
import io.rejoindb.resp.feed.HashField;
import io.rejoindb.resp.feed.PackedFields;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A type whose value maps the names of its elements to values. It starts with {@link
 * Layout#PACKED_ELEMENTS}, and gets a row for each element once it has outgrown that. The change
 * feed, export and import carry the names and values as they are stored.
 */
public abstract class CollectionType implements ValueType {
  private static final int SAMPLED_ELEMENT_COUNT = 16;
  private static final int MAX_SAMPLED_BYTES = 1 << 20;

  /** Roughly the heap of a {@link CollectionReader}, without its record's key and row. */
  private static final int READER_BYTES = 256;

  final Layout rowLayout;
  final byte packedEncoding;
  final byte rowEncoding;
  private final int id;
  private final String name;

  /** {@code rowLayout} is that of a large collection. */
  protected CollectionType(int id, String name, Layout rowLayout) {
    this.id = id;
    this.name = name;
    this.rowLayout = rowLayout;
    packedEncoding = new Encoding(id, Layout.PACKED_ELEMENTS).getCode();
    rowEncoding = new Encoding(id, rowLayout).getCode();
  }

  @Override
  public final int getId() {
    return id;
  }

  @Override
  public final String getName() {
    return name;
  }

  /** Returns the collection at {@code key}, empty if there is none. Throws for another type. */
  public final CollectionReader openReader(KeyspaceReader keyspace, byte[] key) {
    StoredRecord record = findRecord(keyspace, key);
    keyspace.countReadBytes(
        READER_BYTES + (record == null ? 0L : key.length + record.row().length));
    return createReader(keyspace, record);
  }

  /** Returns the elements of {@code record}, which has this type or is null. */
  public final CollectionReader createReader(
      KeyspaceReader keyspace, @Nullable StoredRecord record) {
    return new CollectionReader(this, keyspace, record, /* isEditor= */ false);
  }

  /** Opens the collection at {@code key}, empty if there is none. Throws for another type. */
  public final CollectionEditor openEditor(KeyspaceWriter keyspace, byte[] key) {
    StoredRecord record = findRecord(keyspace, key);
    return new CollectionEditor(this, keyspace, keyspace.getRecordKey(key), record);
  }

  /** Replaces any record at {@code key} with {@code elements}, or deletes it if there is none. */
  public final void storeElements(KeyspaceWriter keyspace, byte[] key, Stream<HashField> elements) {
    keyspace.getRecords().deleteRecord(keyspace.findRecord(key));
    CollectionEditor editor = openEditor(keyspace, key);
    elements.forEach(element -> editor.putElement(element.name(), element.value()));
    editor.save();
  }

  /**
   * Returns what to store for an element from the change feed or an export, or throws a {@link
   * CommandException} if this type cannot have it.
   */
  public abstract HashField parseElement(HashField element);

  /** Returns the name of the type and the elements, which in RESP2 is unlike any hash. */
  @Override
  public Reply readValue(KeyspaceReader keyspace, StoredRecord record) {
    keyspace.countReadBytes(record.row().length);
    return Reply.array(Reply.bulk(name), readElements(createReader(keyspace, record)));
  }

  @Override
  public final long measureReplyBytes(KeyspaceReader keyspace, StoredRecord record, long maxBytes) {
    return record.isPacked()
        ? record.getLength()
        : createReader(keyspace, record).measureReplyBytes(maxBytes);
  }

  @Override
  public final long estimateValueBytes(KeyspaceReader keyspace, StoredRecord record) {
    CollectionReader reader = createReader(keyspace, record);
    double meanElementBytes =
        reader
            .readPage(CollectionReader.START, SAMPLED_ELEMENT_COUNT, MAX_SAMPLED_BYTES)
            .elements()
            .stream()
            .mapToInt(element -> element.name().length + element.value().length)
            .average()
            .orElse(0);
    return Math.round(meanElementBytes * reader.getElementCount());
  }

  @Override
  public final void copyRecord(KeyspaceWriter keyspace, StoredRecord source, byte[] key) {
    if (source.isPacked()) {
      keyspace
          .getRecords()
          .putRecordRow(
              RowKeys.forRecord(key),
              null,
              source.getEncoding(),
              source.getExpiryTime(),
              source.copyBody());
      return;
    }
    CollectionEditor copy = openEditor(keyspace, key);
    CollectionReader original = createReader(keyspace, source);
    for (byte[] position = CollectionReader.START; position != null; ) {
      CollectionReader.Page page =
          original.readPage(position, Long.MAX_VALUE, ChunkedValue.CHUNK_BYTES);
      page.elements().forEach(element -> copy.putElement(element.name(), element.value()));
      position = page.nextPosition();
    }
    copy.save();
    keyspace
        .getRecords()
        .setExpiryTime(requireNonNull(keyspace.findRecord(key)), source.getExpiryTime());
  }

  @Override
  public final Part readPart(
      KeyspaceReader keyspace, StoredRecord record, byte[] position, long maxBytes) {
    CollectionReader.Page page =
        createReader(keyspace, record).readPage(position, Long.MAX_VALUE, maxBytes);
    byte[] baseKey = position.length == 0 ? null : record.getKey();
    return new Part(createWrite(record, baseKey, page.elements(), List.of()), page.nextPosition());
  }

  @Override
  public final Change.Write decodeWrite(
      StoredRecord record, byte @Nullable [] baseKey, WrittenRows rows) {
    if (record.isPacked()) {
      return createWrite(
          record, null, new PackedFields(record.row(), StoredRecord.HEADER_SIZE), List.of());
    }
    List<HashField> elements = new ArrayList<>();
    List<byte[]> removedNames = new ArrayList<>();
    rows.visitElements(
        record.getElementKeys(),
        (elementName, value) -> {
          if (value != null) {
            elements.add(new HashField(elementName, value));
          } else if (baseKey != null) {
            removedNames.add(elementName);
          }
        });
    return createWrite(record, baseKey, elements, removedNames);
  }

  /** Returns all elements, as the command of this type that lists them does. */
  protected abstract Reply readElements(CollectionReader collection);

  protected Change.Write createWrite(
      StoredRecord record,
      byte @Nullable [] baseKey,
      List<HashField> elements,
      List<byte[]> removedNames) {
    return new Change.CollectionWrite(
        record.getKey(),
        record.getVersion(),
        record.getExpiryTime(),
        baseKey,
        name,
        elements,
        removedNames);
  }

  /** Returns null if the elements have no ranks. */
  protected @Nullable RankOrder getRankOrder() {
    return null;
  }

  /** Returns the maximum length of the name of an element. */
  public final int getMaxNameBytes() {
    return rowLayout == Layout.HASHED_ELEMENTS
        ? RecordLimits.MAX_VALUE_BYTES
        : LongNames.PREFIX_BYTES;
  }

  /**
   * Throws a {@link CommandException} if {@code keyspace} cannot store an element with that name.
   */
  final void checkElement(KeyspaceWriter keyspace, byte[] elementName) {
    if (id != Encoding.HASH_TYPE_ID && !keyspace.getFormat().isAtLeast(GroupFormat.V6)) {
      throw CommandException.ofRequestLimit(
          "ERR the type '%s' needs group format %s; run 'rejoindb finalize-upgrade' once all replicas are upgraded"
              .formatted(name, GroupFormat.V6.number()));
    }
    if (elementName.length > getMaxNameBytes()) {
      throw createNameLimitError(elementName, getMaxNameBytes(), "");
    }
    int formatLimit =
        id == Encoding.HASH_TYPE_ID ? RecordLimits.MAX_KEY_BYTES : LongNames.PREFIX_BYTES;
    if (elementName.length > formatLimit && !keyspace.getFormat().isAtLeast(GroupFormat.V7)) {
      throw createNameLimitError(
          elementName,
          formatLimit,
          " before group format 7; run 'rejoindb finalize-upgrade' once all replicas are upgraded");
    }
  }

  private CommandException createNameLimitError(byte[] elementName, int maxBytes, String suffix) {
    return CommandException.ofRequestLimit(
        "ERR %s of %d bytes exceeds the limit of %d bytes%s"
            .formatted(
                id == Encoding.HASH_TYPE_ID ? "field name" : "member",
                elementName.length,
                maxBytes,
                suffix));
  }
}
