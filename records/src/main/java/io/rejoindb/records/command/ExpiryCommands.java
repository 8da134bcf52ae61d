package io.rejoindb.records.command;

import io.rejoindb.commands.syntax.Arguments;
import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.records.handler.Command;
import io.rejoindb.records.handler.CommandHandlers;
import io.rejoindb.records.handler.ExpiryUnit;
import io.rejoindb.records.handler.Replies;
import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.records.row.StoredRecord;
import io.rejoindb.resp.Reply;
import java.util.HashSet;
import java.util.Set;

/** The commands that set and read expiry times. */
final class ExpiryCommands {
  private static final Set<String> CONDITIONS = Set.of("NX", "XX", "GT", "LT");

  private ExpiryCommands() {}

  static void addHandlers(CommandHandlers handlers) {
    handlers
        .addWrite("expire", createExpireHandler(ExpiryUnit.EX))
        .addWrite("pexpire", createExpireHandler(ExpiryUnit.PX))
        .addWrite("expireat", createExpireHandler(ExpiryUnit.EXAT))
        .addWrite("pexpireat", createExpireHandler(ExpiryUnit.PXAT))
        .addWrite("persist", ExpiryCommands::executePersist)
        .addRead("ttl", createTtlHandler(ExpiryUnit.EX))
        .addRead("pttl", createTtlHandler(ExpiryUnit.PX))
        .addRead("expiretime", createTtlHandler(ExpiryUnit.EXAT))
        .addRead("pexpiretime", createTtlHandler(ExpiryUnit.PXAT));
  }

  private static Command.Handler<KeyspaceWriter> createExpireHandler(ExpiryUnit unit) {
    return (keyspace, arguments) -> {
      Set<String> conditions = parseConditions(arguments);
      long newTime = unit.parseTime(keyspace, arguments, 2);
      StoredRecord record = keyspace.findRecord(arguments.getKey());
      if (record == null || !areConditionsMet(conditions, record.getExpiryTime(), newTime)) {
        return Replies.ofBoolean(false);
      }
      // Any positive time that is as far in the past deletes the key; 0 would mean no expiry.
      keyspace.getRecords().setExpiryTime(record, Math.max(1, newTime));
      return Replies.ofBoolean(true);
    };
  }

  private static Set<String> parseConditions(Arguments arguments) {
    Set<String> conditions = new HashSet<>();
    for (int index = 3; index < arguments.getCount(); index++) {
      if (!CONDITIONS.contains(arguments.getKeyword(index))) {
        throw new CommandException("ERR Unsupported option " + arguments.getText(index));
      }
      conditions.add(arguments.getKeyword(index));
    }
    if (conditions.contains("NX") && conditions.size() > 1) {
      throw new CommandException(
          "ERR NX and XX, GT or LT options at the same time are not compatible");
    }
    if (conditions.contains("GT") && conditions.contains("LT")) {
      throw new CommandException("ERR GT and LT options at the same time are not compatible");
    }
    return conditions;
  }

  private static boolean areConditionsMet(Set<String> conditions, long oldTime, long newTime) {
    if (oldTime == StoredRecord.NO_EXPIRY) {
      return !conditions.contains("XX") && !conditions.contains("GT");
    }
    return !conditions.contains("NX")
        && (!conditions.contains("GT") || newTime > oldTime)
        && (!conditions.contains("LT") || newTime < oldTime);
  }

  private static Reply executePersist(KeyspaceWriter keyspace, Arguments arguments) {
    StoredRecord record = keyspace.findRecord(arguments.getKey());
    if (record == null || record.getExpiryTime() == StoredRecord.NO_EXPIRY) {
      return Replies.ofBoolean(false);
    }
    keyspace.getRecords().setExpiryTime(record, StoredRecord.NO_EXPIRY);
    return Replies.ofBoolean(true);
  }

  private static Command.Handler<KeyspaceReader> createTtlHandler(ExpiryUnit unit) {
    return (keyspace, arguments) -> {
      StoredRecord record = keyspace.findRecord(arguments.getKey());
      if (record == null) {
        return Reply.integer(-2);
      }
      long expiryTime = record.getExpiryTime();
      return Reply.integer(
          expiryTime == StoredRecord.NO_EXPIRY ? -1 : unit.formatTime(keyspace, expiryTime));
    };
  }
}
