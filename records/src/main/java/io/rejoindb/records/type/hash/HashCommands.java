package io.rejoindb.records.type.hash;

import io.rejoindb.commands.syntax.Arguments;
import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.commands.syntax.Numbers;
import io.rejoindb.records.handler.Command;
import io.rejoindb.records.handler.CommandHandlers;
import io.rejoindb.records.handler.ExtendedFloat;
import io.rejoindb.records.handler.Replies;
import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.records.type.collection.CollectionCommands;
import io.rejoindb.records.type.collection.CollectionEditor;
import io.rejoindb.records.type.collection.CollectionReader;
import io.rejoindb.records.type.collection.CollectionReplies;
import io.rejoindb.records.type.collection.CollectionReplies.Content;
import io.rejoindb.records.type.collection.ElementSampler;
import io.rejoindb.records.type.collection.ElementScans;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.Reply.AggregateKind;
import java.util.ArrayList;
import java.util.List;

/** The commands on hashes. */
final class HashCommands {
  private HashCommands() {}

  static void addHandlers(CommandHandlers handlers) {
    CollectionCommands shared = new CollectionCommands(HashType.INSTANCE);
    handlers
        .addRead("hget", HashCommands::executeHget)
        .addRead("hmget", HashCommands::executeHmget)
        .addRead("hexists", HashCommands::executeHexists)
        .addRead("hstrlen", HashCommands::executeHstrlen)
        .addRead("hlen", shared::countElements)
        .addRead("hgetall", createListHandler(Content.NAMES_AND_VALUES, AggregateKind.MAP))
        .addRead("hkeys", createListHandler(Content.NAMES, AggregateKind.ARRAY))
        .addRead("hvals", createListHandler(Content.VALUES, AggregateKind.ARRAY))
        .addRead("hscan", HashCommands::executeHscan)
        .addRead("hrandfield", HashCommands::executeHrandfield)
        .addWrite("hset", HashCommands::executeHset)
        .addWrite("hmset", HashCommands::executeHmset)
        .addWrite("hsetnx", HashCommands::executeHsetnx)
        .addWrite("hdel", shared::removeElements)
        .addWrite("hgetdel", HashCommands::executeHgetdel)
        .addWrite("hincrby", HashCommands::executeHincrby)
        .addWrite("hincrbyfloat", HashCommands::executeHincrbyfloat);
  }

  private static CollectionReader openHash(KeyspaceReader keyspace, Arguments arguments) {
    return HashType.INSTANCE.openReader(keyspace, arguments.getKey());
  }

  private static CollectionEditor editHash(KeyspaceWriter keyspace, Arguments arguments) {
    return HashType.INSTANCE.openEditor(keyspace, arguments.getKey());
  }

  private static Command.Handler<KeyspaceReader> createListHandler(
      Content content, AggregateKind kind) {
    return (keyspace, arguments) ->
        CollectionReplies.listElements(openHash(keyspace, arguments), content, kind);
  }

  private static Reply executeHscan(KeyspaceReader keyspace, Arguments arguments) {
    return ElementScans.scanElements(HashType.INSTANCE, keyspace, arguments, "NOVALUES");
  }

  private static Reply executeHrandfield(KeyspaceReader keyspace, Arguments arguments) {
    return ElementSampler.pickElements(
        HashType.INSTANCE, keyspace, arguments, "WITHVALUES", Reply::bulk);
  }

  private static int getValueLength(KeyspaceReader keyspace, Arguments arguments) {
    return openHash(keyspace, arguments).getValueLength(arguments.getBytes(2));
  }

  private static Reply executeHget(KeyspaceReader keyspace, Arguments arguments) {
    return CollectionReplies.readValue(openHash(keyspace, arguments), arguments.getBytes(2));
  }

  private static Reply executeHmget(KeyspaceReader keyspace, Arguments arguments) {
    return CollectionReplies.readValues(openHash(keyspace, arguments), arguments.getWordsFrom(2));
  }

  private static Reply executeHexists(KeyspaceReader keyspace, Arguments arguments) {
    return Replies.ofBoolean(getValueLength(keyspace, arguments) >= 0);
  }

  private static Reply executeHstrlen(KeyspaceReader keyspace, Arguments arguments) {
    return Reply.integer(Math.max(0, getValueLength(keyspace, arguments)));
  }

  private static Reply executeHset(KeyspaceWriter keyspace, Arguments arguments) {
    arguments.checkPairs(2);
    CollectionEditor hash = editHash(keyspace, arguments);
    int addedCount = 0;
    for (int index = 2; index < arguments.getCount(); index += 2) {
      addedCount +=
          hash.putElement(arguments.getBytes(index), arguments.getBytes(index + 1)) ? 1 : 0;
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

  private static Reply executeHgetdel(KeyspaceWriter keyspace, Arguments arguments) {
    if (!arguments.getKeyword(2).equals("FIELDS")) {
      throw Arguments.createSyntaxError();
    }
    if (arguments.getLong(3) != arguments.getCount() - 4) {
      throw new CommandException(
          "ERR numfields should be greater than 0 and match the provided number of fields");
    }
    CollectionEditor hash = editHash(keyspace, arguments);
    List<Reply> values = new ArrayList<>();
    for (int index = 4; index < arguments.getCount(); index++) {
      values.add(CollectionReplies.readValue(hash, arguments.getBytes(index)));
      hash.removeElement(arguments.getBytes(index));
    }
    hash.save();
    return Reply.array(values);
  }

  private static Reply executeHincrby(KeyspaceWriter keyspace, Arguments arguments) {
    long increment = arguments.getLong(3);
    CollectionEditor hash = editHash(keyspace, arguments);
    byte[] current = hash.getValue(arguments.getBytes(2));
    long value =
        current == null ? 0 : Numbers.requireLong(current, "ERR hash value is not an integer");
    long sum = Numbers.addExactly(value, increment);
    hash.putElement(arguments.getBytes(2), Numbers.formatLong(sum));
    hash.save();
    return Reply.integer(sum);
  }

  private static Reply executeHincrbyfloat(KeyspaceWriter keyspace, Arguments arguments) {
    ExtendedFloat increment =
        ExtendedFloat.parse(keyspace, arguments.getBytes(3), ExtendedFloat.FLOAT_ERROR);
    if (increment.isInfinite()) {
      throw new CommandException("ERR value is NaN or Infinity");
    }
    CollectionEditor hash = editHash(keyspace, arguments);
    byte[] current = hash.getValue(arguments.getBytes(2));
    ExtendedFloat value =
        current == null
            ? ExtendedFloat.ZERO
            : ExtendedFloat.parse(keyspace, current, "ERR hash value is not a float");
    byte[] sum = value.addAndFormat(increment);
    hash.putElement(arguments.getBytes(2), sum);
    hash.save();
    return Reply.bulk(sum);
  }
}
