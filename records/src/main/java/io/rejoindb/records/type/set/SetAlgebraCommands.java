package io.rejoindb.records.type.set;

import io.rejoindb.commands.syntax.Arguments;
import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.records.handler.CommandHandlers;
import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.records.type.collection.CollectionReader;
import io.rejoindb.records.type.collection.SetOperation;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.feed.HashField;
import java.util.List;

/** The intersection, union and difference of sets. */
final class SetAlgebraCommands {
  private SetAlgebraCommands() {}

  static void addHandlers(CommandHandlers handlers) {
    addOperation(handlers, "sinter", SetOperation.INTERSECTION);
    addOperation(handlers, "sunion", SetOperation.UNION);
    addOperation(handlers, "sdiff", SetOperation.DIFFERENCE);
    handlers.addRead("sintercard", SetAlgebraCommands::executeSintercard);
  }

  private static void addOperation(CommandHandlers handlers, String name, SetOperation operation) {
    handlers.addRead(
        name,
        (keyspace, arguments) ->
            Reply.set(
                operation
                    .listNames(keyspace, openSets(keyspace, arguments.getWordsFrom(1)))
                    .stream()
                    .map(Reply::bulk)
                    .toList()));
    handlers.addWrite(
        name + "store",
        (keyspace, arguments) -> {
          List<byte[]> members =
              operation.listNames(keyspace, openSets(keyspace, arguments.getWordsFrom(2)));
          SetType.INSTANCE.storeElements(
              keyspace,
              arguments.getKey(),
              members.stream().map(member -> new HashField(member, SetType.NO_VALUE)));
          return Reply.integer(members.size());
        });
  }

  private static Reply executeSintercard(KeyspaceReader keyspace, Arguments arguments) {
    long keyCount = arguments.getLong(1, 1, "ERR numkeys should be greater than 0");
    if (keyCount > arguments.getCount() - 2) {
      throw new CommandException("ERR Number of keys can't be greater than number of args");
    }
    long limit = 0;
    for (int index = 2 + (int) keyCount; index < arguments.getCount(); index += 2) {
      if (!arguments.getKeyword(index).equals("LIMIT")) {
        throw Arguments.createSyntaxError();
      }
      limit = arguments.getLong(index + 1, 0, "ERR LIMIT can't be negative");
    }
    List<byte[]> keys = arguments.getWordsFrom(2).subList(0, (int) keyCount);
    return Reply.integer(SetOperation.countIntersection(openSets(keyspace, keys), limit));
  }

  private static List<CollectionReader> openSets(KeyspaceReader keyspace, List<byte[]> keys) {
    return keys.stream().map(key -> SetType.INSTANCE.openReader(keyspace, key)).toList();
  }
}
