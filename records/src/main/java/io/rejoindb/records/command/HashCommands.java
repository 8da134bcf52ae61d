package io.rejoindb.records.command;

import io.rejoindb.commands.syntax.Arguments;
import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.commands.syntax.Numbers;
import io.rejoindb.records.keyspace.HashEditor;
import io.rejoindb.records.keyspace.HashReplies;
import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.resp.Reply;
import java.util.ArrayList;
import java.util.List;

/** The commands on named fields of a hash. */
final class HashCommands {
  private HashCommands() {}

  static void addHandlers(CommandHandlers handlers) {
    handlers
        .addRead("hget", HashCommands::executeHget)
        .addRead("hmget", HashCommands::executeHmget)
        .addRead("hexists", HashCommands::executeHexists)
        .addRead("hstrlen", HashCommands::executeHstrlen)
        .addRead("hlen", HashCommands::executeHlen)
        .addWrite("hset", HashCommands::executeHset)
        .addWrite("hmset", HashCommands::executeHmset)
        .addWrite("hsetnx", HashCommands::executeHsetnx)
        .addWrite("hdel", HashCommands::executeHdel)
        .addWrite("hgetdel", HashCommands::executeHgetdel)
        .addWrite("hincrby", HashCommands::executeHincrby)
        .addWrite("hincrbyfloat", HashCommands::executeHincrbyfloat);
  }

  private static int getValueLength(KeyspaceReader keyspace, Arguments arguments) {
    return keyspace.openHash(arguments.getKey()).getValueLength(arguments.getBytes(2));
  }

  private static Reply executeHget(KeyspaceReader keyspace, Arguments arguments) {
    return HashReplies.readField(
        keyspace, keyspace.openHash(arguments.getKey()), arguments.getBytes(2));
  }

  private static Reply executeHmget(KeyspaceReader keyspace, Arguments arguments) {
    return HashReplies.readFields(
        keyspace, keyspace.findHash(arguments.getKey()), arguments.getWordsFrom(2));
  }

  private static Reply executeHexists(KeyspaceReader keyspace, Arguments arguments) {
    return Replies.ofBoolean(getValueLength(keyspace, arguments) >= 0);
  }

  private static Reply executeHstrlen(KeyspaceReader keyspace, Arguments arguments) {
    return Reply.integer(Math.max(0, getValueLength(keyspace, arguments)));
  }

  private static Reply executeHlen(KeyspaceReader keyspace, Arguments arguments) {
    return Reply.integer(keyspace.openHash(arguments.getKey()).getFieldCount());
  }

  private static Reply executeHset(KeyspaceWriter keyspace, Arguments arguments) {
    arguments.checkPairs(2);
    HashEditor hash = keyspace.editHash(arguments.getKey());
    int addedCount = 0;
    for (int index = 2; index < arguments.getCount(); index += 2) {
      addedCount += hash.putField(arguments.getBytes(index), arguments.getBytes(index + 1)) ? 1 : 0;
    }
    hash.save();
    return Reply.integer(addedCount);
  }

  private static Reply executeHmset(KeyspaceWriter keyspace, Arguments arguments) {
    executeHset(keyspace, arguments);
    return Reply.OK;
  }

  private static Reply executeHsetnx(KeyspaceWriter keyspace, Arguments arguments) {
    return getValueLength(keyspace, arguments) < 0
        ? executeHset(keyspace, arguments)
        : Replies.ofBoolean(false);
  }

  private static Reply executeHdel(KeyspaceWriter keyspace, Arguments arguments) {
    HashEditor hash = keyspace.editHash(arguments.getKey());
    int removedCount = 0;
    for (int index = 2; index < arguments.getCount(); index++) {
      removedCount += hash.removeField(arguments.getBytes(index)) ? 1 : 0;
    }
    hash.save();
    return Reply.integer(removedCount);
  }

  private static Reply executeHgetdel(KeyspaceWriter keyspace, Arguments arguments) {
    if (!arguments.getKeyword(2).equals("FIELDS")) {
      throw Arguments.createSyntaxError();
    }
    if (arguments.getLong(3) != arguments.getCount() - 4) {
      throw new CommandException(
          "ERR numfields should be greater than 0 and match the provided number of fields");
    }
    HashEditor hash = keyspace.editHash(arguments.getKey());
    List<Reply> values = new ArrayList<>();
    for (int index = 4; index < arguments.getCount(); index++) {
      values.add(HashReplies.readField(keyspace, hash, arguments.getBytes(index)));
      hash.removeField(arguments.getBytes(index));
    }
    hash.save();
    return Reply.array(values);
  }

  private static Reply executeHincrby(KeyspaceWriter keyspace, Arguments arguments) {
    long increment = arguments.getLong(3);
    HashEditor hash = keyspace.editHash(arguments.getKey());
    byte[] current = hash.getValue(arguments.getBytes(2));
    long value =
        current == null ? 0 : Numbers.requireLong(current, "ERR hash value is not an integer");
    long sum = Numbers.addExactly(value, increment);
    hash.putField(arguments.getBytes(2), Numbers.formatLong(sum));
    hash.save();
    return Reply.integer(sum);
  }

  private static Reply executeHincrbyfloat(KeyspaceWriter keyspace, Arguments arguments) {
    ExtendedFloat increment =
        ExtendedFloat.parse(keyspace, arguments.getBytes(3), CounterCommands.FLOAT_ERROR);
    if (increment.isInfinite()) {
      throw new CommandException("ERR value is NaN or Infinity");
    }
    HashEditor hash = keyspace.editHash(arguments.getKey());
    byte[] current = hash.getValue(arguments.getBytes(2));
    ExtendedFloat value =
        current == null
            ? ExtendedFloat.ZERO
            : ExtendedFloat.parse(keyspace, current, "ERR hash value is not a float");
    byte[] sum = value.addAndFormat(increment);
    hash.putField(arguments.getBytes(2), sum);
    hash.save();
    return Reply.bulk(sum);
  }
}
