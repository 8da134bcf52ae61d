package io.rejoindb.records.type.string;

import io.rejoindb.commands.syntax.Arguments;
import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.commands.syntax.Numbers;
import io.rejoindb.records.handler.Command;
import io.rejoindb.records.handler.CommandHandlers;
import io.rejoindb.records.handler.ExpiryUnit;
import io.rejoindb.records.handler.Replies;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.records.row.StoredRecord;
import io.rejoindb.resp.Reply;
import java.util.Set;

/** The commands that replace or delete whole strings. */
final class StringAssignmentCommands {
  private static final Set<String> SET_OPTIONS = Set.of("NX", "XX", "IFEQ", "GET", "KEEPTTL");
  private static final Set<String> MSETEX_OPTIONS = Set.of("NX", "XX", "KEEPTTL");
  private static final Set<String> GETEX_OPTIONS = Set.of("PERSIST");

  private StringAssignmentCommands() {}

  static void addHandlers(CommandHandlers handlers) {
    handlers
        .addWrite("set", StringAssignmentCommands::executeSet)
        .addWrite("setnx", StringAssignmentCommands::executeMsetnx)
        .addWrite("setex", createSetexHandler(ExpiryUnit.EX))
        .addWrite("psetex", createSetexHandler(ExpiryUnit.PX))
        .addWrite("getset", StringAssignmentCommands::executeGetset)
        .addWrite("getdel", StringAssignmentCommands::executeGetdel)
        .addWrite("getex", StringAssignmentCommands::executeGetex)
        .addWrite("delifeq", StringAssignmentCommands::executeDelifeq)
        .addWrite("mset", StringAssignmentCommands::executeMset)
        .addWrite("msetnx", StringAssignmentCommands::executeMsetnx)
        .addWrite("msetex", StringAssignmentCommands::executeMsetex);
  }

  private static Reply executeSet(KeyspaceWriter keyspace, Arguments arguments) {
    byte[] key = arguments.getKey();
    AssignmentOptions options = new AssignmentOptions(keyspace, arguments, 3, SET_OPTIONS);
    StoredRecord current =
        options.needsString() ? StringReads.findString(keyspace, key) : keyspace.findRecord(key);
    boolean isConditionMet = options.isConditionMet(keyspace, current);
    Reply oldValue = options.hasGet() ? StringReads.readReply(keyspace, current) : null;
    if (isConditionMet) {
      StringWrites.putString(
          keyspace, key, current, arguments.getBytes(2), options.getExpiryTime(current));
    }
    if (oldValue != null) {
      return oldValue;
    }
    return isConditionMet ? Reply.OK : Reply.NULL;
  }

  private static Command.Handler<KeyspaceWriter> createSetexHandler(ExpiryUnit unit) {
    return (keyspace, arguments) -> {
      byte[] key = arguments.getKey();
      long expiryTime = unit.parsePositiveTime(keyspace, arguments, 2);
      StringWrites.putString(
          keyspace, key, keyspace.findRecord(key), arguments.getBytes(3), expiryTime);
      return Reply.OK;
    };
  }

  private static Reply executeGetset(KeyspaceWriter keyspace, Arguments arguments) {
    StoredRecord current = StringReads.findString(keyspace, arguments.getKey());
    Reply oldValue = StringReads.readReply(keyspace, current);
    StringWrites.putString(
        keyspace, arguments.getKey(), current, arguments.getBytes(2), StoredRecord.NO_EXPIRY);
    return oldValue;
  }

  private static Reply executeGetdel(KeyspaceWriter keyspace, Arguments arguments) {
    StoredRecord current = StringReads.findString(keyspace, arguments.getKey());
    Reply oldValue = StringReads.readReply(keyspace, current);
    keyspace.getRecords().deleteRecord(current);
    return oldValue;
  }

  private static Reply executeGetex(KeyspaceWriter keyspace, Arguments arguments) {
    AssignmentOptions options = new AssignmentOptions(keyspace, arguments, 2, GETEX_OPTIONS);
    StoredRecord current = StringReads.findString(keyspace, arguments.getKey());
    Reply oldValue = StringReads.readReply(keyspace, current);
    if (current != null
        && options.hasExpiryOption()
        && options.getExpiryTime(current) != current.getExpiryTime()) {
      keyspace.getRecords().setExpiryTime(current, options.getExpiryTime(current));
    }
    return oldValue;
  }

  private static Reply executeDelifeq(KeyspaceWriter keyspace, Arguments arguments) {
    StoredRecord current = StringReads.findString(keyspace, arguments.getKey());
    return Replies.ofBoolean(
        current != null
            && StringReads.hasValue(keyspace, current, arguments.getBytes(2))
            && keyspace.getRecords().deleteRecord(current));
  }

  private static Reply executeMset(KeyspaceWriter keyspace, Arguments arguments) {
    arguments.checkPairs(1);
    for (int index = 1; index < arguments.getCount(); index += 2) {
      byte[] key = arguments.getBytes(index);
      StringWrites.putString(
          keyspace,
          key,
          keyspace.findRecord(key),
          arguments.getBytes(index + 1),
          StoredRecord.NO_EXPIRY);
    }
    return Reply.OK;
  }

  private static Reply executeMsetnx(KeyspaceWriter keyspace, Arguments arguments) {
    arguments.checkPairs(1);
    for (int index = 1; index < arguments.getCount(); index += 2) {
      if (keyspace.findRecord(arguments.getBytes(index)) != null) {
        return Replies.ofBoolean(false);
      }
    }
    executeMset(keyspace, arguments);
    return Replies.ofBoolean(true);
  }

  private static Reply executeMsetex(KeyspaceWriter keyspace, Arguments arguments) {
    String countError = "ERR invalid numkeys value or out of range";
    long keyCount = Numbers.requireLong(arguments.getBytes(1), countError);
    if (keyCount < 1 || keyCount > Integer.MAX_VALUE) {
      throw new CommandException(countError);
    }
    if (keyCount > (arguments.getCount() - 2) / 2) {
      throw Arguments.createSyntaxError();
    }
    int endIndex = 2 + 2 * (int) keyCount;
    AssignmentOptions options =
        new AssignmentOptions(keyspace, arguments, endIndex, MSETEX_OPTIONS);
    for (int index = 2; index < endIndex; index += 2) {
      if (!options.isConditionMet(keyspace, keyspace.findRecord(arguments.getBytes(index)))) {
        return Replies.ofBoolean(false);
      }
    }
    for (int index = 2; index < endIndex; index += 2) {
      byte[] key = arguments.getBytes(index);
      StoredRecord current = keyspace.findRecord(key);
      StringWrites.putString(
          keyspace, key, current, arguments.getBytes(index + 1), options.getExpiryTime(current));
    }
    return Replies.ofBoolean(true);
  }
}
