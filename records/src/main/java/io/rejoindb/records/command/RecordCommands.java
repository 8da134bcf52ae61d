package io.rejoindb.records.command;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.rejoindb.commands.reply.ReplySizes;
import io.rejoindb.commands.syntax.Arguments;
import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.records.handler.CommandHandlers;
import io.rejoindb.records.handler.ScanOptions;
import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.records.keyspace.RecordCursor;
import io.rejoindb.records.row.RowKeys;
import io.rejoindb.records.row.StoredRecord;
import io.rejoindb.records.type.ValueType;
import io.rejoindb.records.type.collection.CollectionEditor;
import io.rejoindb.records.type.collection.CollectionType;
import io.rejoindb.records.type.registry.ValueTypes;
import io.rejoindb.resp.HashSlots;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.feed.HashField;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowRange;
import io.rejoindb.store.ScanOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * {@code RJ.GET}, {@code RJ.VERSION}, {@code RJ.RANGE} and {@code RJ.LOAD}: records of any type.
 */
final class RecordCommands {
  private static final long DEFAULT_PAGE_SIZE = 100;
  private static final long MAX_PAGE_SIZE = 1000;

  private RecordCommands() {}

  static void addHandlers(CommandHandlers handlers) {
    handlers
        .addRead("rj.get", RecordCommands::executeGet)
        .addRead("rj.version", RecordCommands::executeVersion)
        .addRead("rj.range", RecordCommands::executeRange)
        .addWrite("rj.load", RecordCommands::executeLoad);
  }

  private static Reply executeGet(KeyspaceReader keyspace, Arguments arguments) {
    StoredRecord record = keyspace.findRecord(arguments.getKey());
    return record == null
        ? Reply.NULL
        : Reply.array(
            Reply.integer(record.getVersion()),
            ValueTypes.getType(record).readValue(keyspace, record));
  }

  private static Reply executeVersion(KeyspaceReader keyspace, Arguments arguments) {
    return Reply.integer(keyspace.getVersion(arguments.getKey()));
  }

  private static Reply executeLoad(KeyspaceWriter keyspace, Arguments arguments) {
    arguments.checkPairs(3);
    CollectionType type =
        ValueTypes.findCollectionType(arguments.getText(2).toLowerCase(Locale.ROOT));
    if (type == null) {
      throw new CommandException("ERR unknown collection type '" + arguments.getText(2) + "'");
    }
    CollectionEditor editor = type.openEditor(keyspace, arguments.getKey());
    for (int index = 3; index < arguments.getCount(); index += 2) {
      HashField element =
          type.parseElement(
              new HashField(arguments.getBytes(index), arguments.getBytes(index + 1)));
      editor.putElement(element.name(), element.value());
    }
    keyspace.getRemoteRows().runAsLoad(editor::save);
    return Reply.integer(editor.getElementCount());
  }

  private static Reply executeRange(KeyspaceReader keyspace, Arguments arguments) {
    byte[] prefix = arguments.getKey();
    RowRange range = findPartitionRange(prefix);
    if (range == null) {
      throw new CommandException("ERR the prefix must include a whole, non-empty {tag}");
    }
    byte[] afterKey = null;
    byte[] beforeKey = null;
    long limit = DEFAULT_PAGE_SIZE;
    ScanOrder order = ScanOrder.ASCENDING;
    for (int index = 2; index < arguments.getCount(); index++) {
      switch (arguments.getKeyword(index)) {
        case "AFTER" -> afterKey = arguments.getBytes(++index);
        case "BEFORE" -> beforeKey = arguments.getBytes(++index);
        case "LIMIT" -> limit = arguments.getLong(++index);
        case "REVERSE" -> order = ScanOrder.DESCENDING;
        default -> throw Arguments.createSyntaxError();
      }
    }
    if (limit < 1) {
      throw new CommandException("ERR LIMIT must be positive, but is " + limit);
    }
    byte[] lowerKey = order == ScanOrder.ASCENDING ? afterKey : beforeKey;
    byte[] upperKey = order == ScanOrder.ASCENDING ? beforeKey : afterKey;
    if (lowerKey != null) {
      range = range.startAt(createBound(prefix, lowerKey).getSuccessor());
    }
    if (upperKey != null) {
      range = range.endBefore(createBound(prefix, upperKey));
    }
    return readPage(keyspace, range, order, Math.min(limit, MAX_PAGE_SIZE));
  }

  private static RowKey createBound(byte[] prefix, byte[] key) {
    Arguments.checkKeyLength(key);
    return RowKeys.forRecord(HashSlots.computeSlot(prefix), key);
  }

  private static Reply readPage(
      KeyspaceReader keyspace, RowRange range, ScanOrder order, long limit) {
    List<Reply> rows = new ArrayList<>();
    long pageBytes = 0;
    Reply lastKey = Reply.NULL;
    try (RecordCursor records = keyspace.openCursor(range, order)) {
      for (StoredRecord header; (header = records.readNextHeader()) != null; ) {
        if (rows.size() >= limit) {
          return Reply.array(lastKey, Reply.array(rows));
        }
        StoredRecord record = records.readBody(header);
        byte[] key = record.getKey();
        keyspace.countReadBytes(key.length + 2L * ReplySizes.ELEMENT_OVERHEAD_BYTES);
        lastKey = Reply.bulk(key);
        long startBytes = keyspace.getReadBytes();
        ValueType type = ValueTypes.getType(record);
        Reply value = type.readValue(keyspace, record);
        rows.add(Reply.array(lastKey, Reply.integer(record.getVersion()), value));
        pageBytes += ReplySizes.ELEMENT_OVERHEAD_BYTES + key.length;
        boolean isCounted = record.getLayout().hasElementRows() && !isStreamed(value);
        pageBytes +=
            isCounted
                ? keyspace.getReadBytes() - startBytes
                : type.measureReplyBytes(keyspace, record, ScanOptions.MAX_PAGE_BYTES - pageBytes);
        // RocksDB loads a row's value when the cursor reaches it, so a page of large values does
        // not look ahead for the end of the range.
        if (pageBytes >= ScanOptions.MAX_PAGE_BYTES) {
          return Reply.array(lastKey, Reply.array(rows));
        }
      }
    }
    return Reply.array(Reply.NULL, Reply.array(rows));
  }

  private static boolean isStreamed(Reply value) {
    return value instanceof Reply.StreamedAggregate
        || (value instanceof Reply.Array(List<Reply> typeAndElements)
            && !typeAndElements.isEmpty()
            && isStreamed(typeAndElements.getLast()));
  }

  /** Returns the rows of the keys that start with {@code prefix}; null unless it holds a tag. */
  static @Nullable RowRange findPartitionRange(byte[] prefix) {
    String text = new String(prefix, ISO_8859_1);
    int openIndex = text.indexOf('{');
    return openIndex >= 0 && text.indexOf('}', openIndex) > openIndex + 1
        ? RowRange.ofPrefix(RowKeys.forRecord(prefix).bytes())
        : null;
  }
}
