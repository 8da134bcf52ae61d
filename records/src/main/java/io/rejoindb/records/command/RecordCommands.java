package io.rejoindb.records.command;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.rejoindb.commands.reply.ReplySizes;
import io.rejoindb.commands.syntax.Arguments;
import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.records.keyspace.HashReplies;
import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.records.keyspace.RecordCursor;
import io.rejoindb.records.keyspace.ValueReplies;
import io.rejoindb.records.row.RowKeys;
import io.rejoindb.records.row.StoredRecord;
import io.rejoindb.resp.HashSlots;
import io.rejoindb.resp.Reply;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowRange;
import io.rejoindb.store.ScanOrder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** {@code RJ.GET}, {@code RJ.VERSION} and {@code RJ.RANGE}: reads that show versions. */
final class RecordCommands {
  private static final long DEFAULT_PAGE_SIZE = 100;
  private static final long MAX_PAGE_SIZE = 1000;

  private RecordCommands() {}

  static void addHandlers(CommandHandlers handlers) {
    handlers
        .addRead("rj.get", RecordCommands::executeGet)
        .addRead("rj.version", RecordCommands::executeVersion)
        .addRead("rj.range", RecordCommands::executeRange);
  }

  private static Reply executeGet(KeyspaceReader keyspace, Arguments arguments) {
    StoredRecord record = keyspace.peekRecord(arguments.getKey());
    return record == null
        ? Reply.NULL
        : Reply.array(Reply.integer(record.getVersion()), readValue(keyspace, record));
  }

  private static Reply executeVersion(KeyspaceReader keyspace, Arguments arguments) {
    return Reply.integer(keyspace.getVersion(arguments.getKey()));
  }

  private static Reply executeRange(KeyspaceReader keyspace, Arguments arguments) {
    byte[] prefix = arguments.getKey();
    RowRange range = findPartitionRange(prefix);
    if (range == null) {
      throw new CommandException("ERR the prefix must include a whole, non-empty {tag}");
    }
    byte[] afterKey = null;
    long limit = DEFAULT_PAGE_SIZE;
    ScanOrder order = ScanOrder.ASCENDING;
    for (int index = 2; index < arguments.getCount(); index++) {
      switch (arguments.getKeyword(index)) {
        case "AFTER" -> afterKey = arguments.getBytes(++index);
        case "LIMIT" -> limit = arguments.getLong(++index);
        case "REVERSE" -> order = ScanOrder.DESCENDING;
        default -> throw Arguments.createSyntaxError();
      }
    }
    if (limit < 1) {
      throw new CommandException("ERR LIMIT must be positive, but is " + limit);
    }
    if (afterKey != null) {
      Arguments.checkKeyLength(afterKey);
      RowKey after = RowKeys.forRecord(HashSlots.computeSlot(prefix), afterKey);
      range =
          order == ScanOrder.ASCENDING
              ? range.startAt(after.getSuccessor())
              : range.endBefore(after);
    }
    return readPage(keyspace, range, order, Math.min(limit, MAX_PAGE_SIZE));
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
        Reply value = readValue(keyspace, record);
        rows.add(Reply.array(lastKey, Reply.integer(record.getVersion()), value));
        pageBytes += ReplySizes.ELEMENT_OVERHEAD_BYTES + key.length;
        if (record.isString() || record.isSmallHash()) {
          pageBytes += record.getLength();
        } else if (value instanceof Reply.StreamedAggregate) {
          pageBytes +=
              keyspace.openHash(record).measureReplyBytes(ScanOptions.MAX_PAGE_BYTES - pageBytes);
        } else {
          pageBytes += keyspace.getReadBytes() - startBytes;
        }
        // RocksDB loads a row's value when the cursor reaches it, so a page of large values does
        // not look ahead for the end of the range.
        if (pageBytes >= ScanOptions.MAX_PAGE_BYTES) {
          return Reply.array(lastKey, Reply.array(rows));
        }
      }
    }
    return Reply.array(Reply.NULL, Reply.array(rows));
  }

  private static Reply readValue(KeyspaceReader keyspace, StoredRecord record) {
    if (record.isSmallHash()) {
      keyspace.countReadBytes(record.getLength() + record.getLength() / 4L);
      return record.encodeSmallHash();
    }
    return record.isString()
        ? ValueReplies.readString(keyspace, record)
        : HashReplies.listFields(keyspace, record, HashReplies.Content.NAMES_AND_VALUES);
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
