package io.rejoindb.records.command;

import io.rejoindb.commands.syntax.Arguments;
import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.records.handler.CommandHandlers;
import io.rejoindb.records.handler.Replies;
import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.records.row.StoredRecord;
import io.rejoindb.records.type.registry.ValueTypes;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.StagingKeys;
import java.util.Arrays;
import java.util.Set;

/** The commands on keys of any type. */
final class KeyCommands {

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
      count += keyspace.findRecord(arguments.getBytes(index)) == null ? 0 : 1;
    }
    return Reply.integer(count);
  }

  private static Reply executeType(KeyspaceReader keyspace, Arguments arguments) {
    StoredRecord record = keyspace.findRecord(arguments.getKey());
    return Reply.simpleString(record == null ? "none" : ValueTypes.getType(record).getName());
  }

  private static Reply executeDbsize(KeyspaceReader keyspace, Arguments arguments) {
    return Reply.integer(keyspace.getKeyCount());
  }

  /**
   * Replies the uncompressed size of a record; for a large collection, an estimate from a sample.
   */
  private static Reply executeMemoryUsage(KeyspaceReader keyspace, Arguments arguments) {
    if (!arguments.getKeyword(1).equals("USAGE")) {
      throw new CommandException(
          "ERR unknown subcommand '" + arguments.getText(1) + "'; expected USAGE");
    }
    boolean hasSamples = arguments.getCount() == 5 && arguments.getKeyword(3).equals("SAMPLES");
    if (arguments.getCount() != 3 && !hasSamples) {
      throw Arguments.createSyntaxError();
    }
    StoredRecord record = keyspace.findRecord(arguments.getBytes(2));
    if (record == null) {
      return Reply.NULL;
    }
    long valueBytes = ValueTypes.getType(record).estimateValueBytes(keyspace, record);
    return Reply.integer(record.getKey().length + valueBytes);
  }

  private static Reply executeDel(KeyspaceWriter keyspace, Arguments arguments) {
    int count = 0;
    for (int index = 1; index < arguments.getCount(); index++) {
      count +=
          keyspace.getRecords().deleteRecord(keyspace.findRecord(arguments.getBytes(index)))
              ? 1
              : 0;
    }
    return Reply.integer(count);
  }

  private static Reply executeRename(KeyspaceWriter keyspace, Arguments arguments) {
    StoredRecord source = requireSource(keyspace, arguments);
    byte[] targetKey = arguments.getBytes(2);
    if (!Arrays.equals(arguments.getKey(), targetKey)) {
      keyspace.getRecords().deleteRecord(keyspace.findRecord(targetKey));
      Runnable rename = () -> keyspace.getRecords().renameRecord(source, targetKey);
      if (StagingKeys.isStagingKey(arguments.getKey())) {
        keyspace.getRemoteRows().runAsLoad(rename);
      } else {
        rename.run();
      }
    }
    return Reply.OK;
  }

  private static Reply executeRenamenx(KeyspaceWriter keyspace, Arguments arguments) {
    StoredRecord source = requireSource(keyspace, arguments);
    boolean isFree = keyspace.findRecord(arguments.getBytes(2)) == null;
    if (isFree) {
      keyspace.getRecords().renameRecord(source, arguments.getBytes(2));
    }
    return Replies.ofBoolean(isFree);
  }

  private static StoredRecord requireSource(KeyspaceWriter keyspace, Arguments arguments) {
    StoredRecord source = keyspace.findRecord(arguments.getKey());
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
    StoredRecord source = keyspace.findRecord(arguments.getKey());
    StoredRecord target = keyspace.findRecord(targetKey);
    if (source == null || (target != null && !canReplace)) {
      return Replies.ofBoolean(false);
    }
    keyspace.getRecords().deleteRecord(target);
    ValueTypes.getType(source).copyRecord(keyspace, source, targetKey);
    return Replies.ofBoolean(true);
  }

  private static Reply executeFlush(KeyspaceWriter keyspace, Arguments arguments) {
    if (arguments.getCount() > 2
        || (arguments.getCount() == 2
            && !Set.of("SYNC", "ASYNC").contains(arguments.getKeyword(1)))) {
      throw Arguments.createSyntaxError();
    }
    keyspace.getRecords().deleteAllRecords();
    return Reply.OK;
  }
}
