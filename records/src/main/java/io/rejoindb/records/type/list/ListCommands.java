package io.rejoindb.records.type.list;

import static java.util.Objects.requireNonNull;

import io.rejoindb.commands.spec.BlockingCall;
import io.rejoindb.commands.syntax.Arguments;
import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.records.handler.Command;
import io.rejoindb.records.handler.CommandHandlers;
import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.records.type.collection.CollectionCommands;
import io.rejoindb.records.type.collection.CollectionEditor;
import io.rejoindb.records.type.collection.CollectionReader;
import io.rejoindb.records.type.collection.CollectionReplies;
import io.rejoindb.records.type.collection.PopCommands;
import io.rejoindb.records.type.collection.RankRange;
import io.rejoindb.resp.Reply;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The commands on the ends and the indexes of a list. */
final class ListCommands {
  private static final ListType TYPE = ListType.INSTANCE;

  private ListCommands() {}

  static void addHandlers(CommandHandlers handlers) {
    handlers
        .addRead("llen", new CollectionCommands(TYPE)::countElements)
        .addRead("lindex", ListCommands::executeLindex)
        .addRead("lrange", ListCommands::executeLrange)
        .addWrite("lpush", createPushHandler(false, true))
        .addWrite("rpush", createPushHandler(true, true))
        .addWrite("lpushx", createPushHandler(false, false))
        .addWrite("rpushx", createPushHandler(true, false))
        .addWrite("lpop", (keyspace, arguments) -> popValues(keyspace, arguments, false))
        .addWrite("rpop", (keyspace, arguments) -> popValues(keyspace, arguments, true))
        .addWrite("lmpop", ListCommands::executeLmpop)
        .addWrite("lmove", ListCommands::executeLmove)
        .addWrite("rpoplpush", ListCommands::executeRpoplpush)
        .addWrite("blpop", createBlockingPop(false))
        .addWrite("brpop", createBlockingPop(true))
        .addWrite("blmpop", ListCommands::executeLmpop)
        .addWrite("blmove", ListCommands::executeLmove)
        .addWrite("brpoplpush", PopCommands.addTimeoutCheck(ListCommands::executeRpoplpush))
        .addWrite("lset", ListCommands::executeLset)
        .addTrim("ltrim", ListCommands::executeLtrim);
  }

  static Reply readRange(CollectionReader list, RankRange range) {
    return CollectionReplies.readRanked(
        list,
        range.count(),
        Reply.AggregateKind.ARRAY,
        (state, index) -> readValue(state, range.getRank(index)));
  }

  /** Makes {@code value} the element at {@code index}, which is at most the length of the list. */
  static void insertValue(CollectionEditor list, long index, byte[] value) {
    byte[] position = findPosition(list, index);
    if (position == null) {
      ListRenumbering.makeRoomAt(list, index);
      position = requireNonNull(findPosition(list, index));
    }
    list.putElement(position, value);
  }

  private static byte @Nullable [] findPosition(CollectionReader list, long index) {
    return ListPosition.findBetween(
        index == 0 ? null : list.getNameAt(index - 1),
        index == list.getElementCount() ? null : list.getNameAt(index));
  }

  private static Reply readValue(CollectionReader list, long index) {
    return CollectionReplies.readValue(list, list.getNameAt(index));
  }

  private static Reply executeLindex(KeyspaceReader keyspace, Arguments arguments) {
    CollectionReader list = TYPE.openReader(keyspace, arguments.getKey());
    long index = list.isEmpty() ? -1 : resolveIndex(list, arguments.getLong(2));
    return index < 0 ? Reply.NULL : readValue(list, index);
  }

  private static Reply executeLrange(KeyspaceReader keyspace, Arguments arguments) {
    long firstIndex = arguments.getLong(2);
    long lastIndex = arguments.getLong(3);
    CollectionReader list = TYPE.openReader(keyspace, arguments.getKey());
    return readRange(list, RankRange.ofIndexes(firstIndex, lastIndex, list.getElementCount()));
  }

  private static Command.Handler<KeyspaceWriter> createPushHandler(
      boolean isRight, boolean createsList) {
    return (keyspace, arguments) -> {
      CollectionEditor list = TYPE.openEditor(keyspace, arguments.getKey());
      if (createsList || !list.isEmpty()) {
        arguments.getWordsFrom(2).forEach(value -> pushValue(list, isRight, value));
        list.save();
      }
      return Reply.integer(list.getElementCount());
    };
  }

  private static void pushValue(CollectionEditor list, boolean isRight, byte[] value) {
    insertValue(list, isRight ? list.getElementCount() : 0, value);
  }

  private static Reply popValues(KeyspaceWriter keyspace, Arguments arguments, boolean isRight) {
    if (arguments.getCount() > 3) {
      throw Arguments.createArityError(arguments.commandName());
    }
    boolean hasCount = arguments.getCount() == 3;
    long count = PopCommands.parseCount(arguments);
    CollectionEditor list = TYPE.openEditor(keyspace, arguments.getKey());
    if (list.isEmpty()) {
      return hasCount ? Reply.NULL_ARRAY : Reply.NULL;
    }
    return PopCommands.popElements(
        list,
        isRight,
        count,
        hasCount ? ListCommands::readRange : (state, range) -> readValue(state, range.start()));
  }

  private static Command.Handler<KeyspaceWriter> createBlockingPop(boolean isRight) {
    return PopCommands.createBlockingPop(
        TYPE, isRight, (list, index) -> List.of(readValue(list, index)));
  }

  private static Reply executeRpoplpush(KeyspaceWriter keyspace, Arguments arguments) {
    return moveValue(keyspace, arguments, true, false);
  }

  private static Reply executeLmpop(KeyspaceWriter keyspace, Arguments arguments) {
    return PopCommands.popFromFirstKey(
        TYPE, keyspace, arguments, ListCommands::isRight, ListCommands::readRange);
  }

  private static Reply executeLmove(KeyspaceWriter keyspace, Arguments arguments) {
    boolean popsRight = isRight(arguments.getKeyword(3));
    boolean pushesRight = isRight(arguments.getKeyword(4));
    if (arguments.commandName().equals("blmove")) {
      var _ = BlockingCall.parseTimeout(arguments);
    }
    return moveValue(keyspace, arguments, popsRight, pushesRight);
  }

  private static Reply moveValue(
      KeyspaceWriter keyspace, Arguments arguments, boolean popsRight, boolean pushesRight) {
    CollectionEditor source = TYPE.openEditor(keyspace, arguments.getKey());
    if (source.isEmpty()) {
      return Reply.NULL;
    }
    byte[] position = source.getNameAt(popsRight ? source.getElementCount() - 1 : 0);
    byte[] value = requireNonNull(source.getValue(position));
    source.removeElement(position);
    CollectionEditor target = source;
    if (!Arrays.equals(arguments.getKey(), arguments.getBytes(2))) {
      source.save();
      target = TYPE.openEditor(keyspace, arguments.getBytes(2));
    }
    pushValue(target, pushesRight, value);
    target.save();
    return Reply.bulk(value);
  }

  private static Reply executeLset(KeyspaceWriter keyspace, Arguments arguments) {
    CollectionEditor list = TYPE.openEditor(keyspace, arguments.getKey());
    if (list.isEmpty()) {
      throw new CommandException("ERR no such key");
    }
    long index = resolveIndex(list, arguments.getLong(2));
    if (index < 0) {
      throw new CommandException("ERR index out of range");
    }
    list.putElement(list.getNameAt(index), arguments.getBytes(3));
    list.save();
    return Reply.OK;
  }

  private static Reply executeLtrim(KeyspaceWriter keyspace, Arguments arguments) {
    long firstIndex = arguments.getLong(2);
    long lastIndex = arguments.getLong(3);
    CollectionEditor list = TYPE.openEditor(keyspace, arguments.getKey());
    RankRange kept = RankRange.ofIndexes(firstIndex, lastIndex, list.getElementCount());
    list.removeRanks(kept.start() + kept.count(), list.getElementCount() - kept.count());
    list.save();
    return Reply.OK;
  }

  /** A negative {@code index} counts from the end. The result is negative if it is out of range. */
  private static long resolveIndex(CollectionReader list, long index) {
    return index < 0 ? index + list.getElementCount() : index < list.getElementCount() ? index : -1;
  }

  private static boolean isRight(String keyword) {
    if (!keyword.equals("LEFT") && !keyword.equals("RIGHT")) {
      throw Arguments.createSyntaxError();
    }
    return keyword.equals("RIGHT");
  }
}
