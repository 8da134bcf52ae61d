package io.rejoindb.records.command;

import io.rejoindb.commands.syntax.Arguments;
import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.records.keyspace.HashReader;
import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.records.keyspace.RecordCopies;
import io.rejoindb.records.row.StoredRecord;
import io.rejoindb.resp.Reply;
import java.util.Arrays;
import java.util.Set;

/** The commands on keys of any type. */
final class KeyCommands {
  private static final int SAMPLED_FIELD_COUNT = 16;

  private KeyCommands() {}

  static void addHandlers(CommandHandlers handlers) {
    handlers
        .addRead("exists", KeyCommands::executeExists)
        .addRead("touch", KeyCommands::executeExists)
        .addRead("type", KeyCommands::executeType)
        .addRead("dbsize", KeyCommands::executeDbsize)
        .addRead("memory", KeyCommands::executeMemoryUsage)
        .addWrite("del", KeyCommands::executeDel)
        .addWrite("unlink", KeyCommands::executeDel)
        .addWrite("rename", KeyCommands::executeRename)
        .addWrite("renamenx", KeyCommands::executeRenamenx)
        .addWrite("copy", KeyCommands::executeCopy)
        .addWrite("flushall", KeyCommands::executeFlush)
        .addWrite("flushdb", KeyCommands::executeFlush);
  }

  private static Reply executeExists(KeyspaceReader keyspace, Arguments arguments) {
    int count = 0;
    for (int index = 1; index < arguments.getCount(); index++) {
      count += keyspace.peekRecord(arguments.getBytes(index)) == null ? 0 : 1;
    }
    return Reply.integer(count);
  }

  private static Reply executeType(KeyspaceReader keyspace, Arguments arguments) {
    StoredRecord record = keyspace.peekRecord(arguments.getKey());
    return Reply.simpleString(record == null ? "none" : record.getTypeName());
  }

  private static Reply executeDbsize(KeyspaceReader keyspace, Arguments arguments) {
    return Reply.integer(keyspace.getKeyCount());
  }

  /** Replies the uncompressed size of a record; for a large hash, an estimate from a sample. */
  private static Reply executeMemoryUsage(KeyspaceReader keyspace, Arguments arguments) {
    if (!arguments.getKeyword(1).equals("USAGE")) {
      throw new CommandException(
          "ERR unknown subcommand '" + arguments.getText(1) + "'; expected USAGE");
    }
    boolean hasSamples = arguments.getCount() == 5 && arguments.getKeyword(3).equals("SAMPLES");
    if (arguments.getCount() != 3 && !hasSamples) {
      throw Arguments.createSyntaxError();
    }
    StoredRecord record = keyspace.peekRecord(arguments.getBytes(2));
    if (record == null) {
      return Reply.NULL;
    }
    long valueBytes = record.getLength();
    if (!record.isString()) {
      HashReader hash = keyspace.openHash(record);
      double meanFieldBytes =
          hash.readPage(0, SAMPLED_FIELD_COUNT, ScanOptions.MAX_PAGE_BYTES).fields().stream()
              .mapToInt(field -> field.name().length + field.value().length)
              .average()
              .orElse(0);
      valueBytes = Math.round(meanFieldBytes * hash.getFieldCount());
    }
    return Reply.integer(record.getKey().length + valueBytes);
  }

  private static Reply executeDel(KeyspaceWriter keyspace, Arguments arguments) {
    int count = 0;
    for (int index = 1; index < arguments.getCount(); index++) {
      count += keyspace.deleteRecord(keyspace.peekRecord(arguments.getBytes(index))) ? 1 : 0;
    }
    return Reply.integer(count);
  }

  private static Reply executeRename(KeyspaceWriter keyspace, Arguments arguments) {
    StoredRecord source = requireSource(keyspace, arguments);
    byte[] targetKey = arguments.getBytes(2);
    if (!Arrays.equals(arguments.getKey(), targetKey)) {
      keyspace.deleteRecord(keyspace.peekRecord(targetKey));
      RecordCopies.moveRecord(keyspace, source, targetKey);
    }
    return Reply.OK;
  }

  private static Reply executeRenamenx(KeyspaceWriter keyspace, Arguments arguments) {
    StoredRecord source = requireSource(keyspace, arguments);
    boolean isFree = keyspace.peekRecord(arguments.getBytes(2)) == null;
    if (isFree) {
      RecordCopies.moveRecord(keyspace, source, arguments.getBytes(2));
    }
    return Replies.ofBoolean(isFree);
  }

  private static StoredRecord requireSource(KeyspaceWriter keyspace, Arguments arguments) {
    StoredRecord source = keyspace.peekRecord(arguments.getKey());
    if (source == null) {
      throw new CommandException("ERR no such key");
    }
    return source;
  }

  private static Reply executeCopy(KeyspaceWriter keyspace, Arguments arguments) {
    boolean canReplace = false;
    for (int index = 3; index < arguments.getCount(); index++) {
      switch (arguments.getKeyword(index)) {
        case "REPLACE" -> canReplace = true;
        case "DB" -> {
          if (arguments.getLong(++index) != 0) {
            throw new CommandException("ERR DB index is out of range");
          }
        }
        default -> throw Arguments.createSyntaxError();
      }
    }
    byte[] targetKey = arguments.getBytes(2);
    if (Arrays.equals(arguments.getKey(), targetKey)) {
      throw new CommandException("ERR source and destination objects are the same");
    }
    StoredRecord source = keyspace.peekRecord(arguments.getKey());
    StoredRecord target = keyspace.peekRecord(targetKey);
    if (source == null || (target != null && !canReplace)) {
      return Replies.ofBoolean(false);
    }
    keyspace.deleteRecord(target);
    RecordCopies.copyRecord(keyspace, source, targetKey);
    return Replies.ofBoolean(true);
  }

  private static Reply executeFlush(KeyspaceWriter keyspace, Arguments arguments) {
    if (arguments.getCount() > 2
        || (arguments.getCount() == 2
            && !Set.of("SYNC", "ASYNC").contains(arguments.getKeyword(1)))) {
      throw Arguments.createSyntaxError();
    }
    keyspace.deleteAllRecords();
    return Reply.OK;
  }
}
