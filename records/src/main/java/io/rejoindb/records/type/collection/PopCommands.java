package io.rejoindb.records.type.collection;

import io.rejoindb.commands.spec.BlockingCall;
import io.rejoindb.commands.syntax.Arguments;
import io.rejoindb.records.handler.Command;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.resp.Reply;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** What the commands that pop from an end of a list or a sorted set share. */
public final class PopCommands {
  /** Makes the reply of the elements that are about to be popped. */
  public interface RangeReader {
    Reply readRange(CollectionReader collection, RankRange range);
  }

  private PopCommands() {}

  /** Parses the optional count that follows the key. */
  public static long parseCount(Arguments arguments) {
    return arguments.getCount() == 2
        ? 1
        : arguments.getLong(2, 0, "ERR value is out of range, must be positive");
  }

  /** Removes up to {@code count} elements at one end, saves the change, and returns their reply. */
  public static Reply popElements(
      CollectionEditor collection, boolean isLastEnd, long count, RangeReader reader) {
    RankRange range = RankRange.atEnd(isLastEnd, count, collection.getElementCount());
    Reply reply = reader.readRange(collection, range);
    collection.removeRanks(range.start(), range.count());
    collection.save();
    return reply;
  }

  /** Returns {@code handler} behind a check of the timeout, which only a connection waits for. */
  public static Command.Handler<KeyspaceWriter> addTimeoutCheck(
      Command.Handler<KeyspaceWriter> handler) {
    return (keyspace, arguments) -> {
      var _ = BlockingCall.parseTimeout(arguments);
      return handler.execute(keyspace, arguments);
    };
  }

  /**
   * Returns the handler of {@code BLPOP} and the like: {@code key... timeout}.
   *
   * @param reader returns what the reply has of the element with a rank
   */
  public static Command.Handler<KeyspaceWriter> createBlockingPop(
      CollectionType type,
      boolean isLastEnd,
      BiFunction<CollectionReader, Long, List<Reply>> reader) {
    return addTimeoutCheck((keyspace, arguments) -> {
      for (int index = 1; index < arguments.getCount() - 1; index++) {
        CollectionEditor collection = type.openEditor(keyspace, arguments.getBytes(index));
        if (!collection.isEmpty()) {
          Stream<Reply> key = Stream.of(Reply.bulk(arguments.getBytes(index)));
          return popElements(
              collection,
              isLastEnd,
              1,
              (state, range) ->
                  Reply.array(
                      Stream.concat(key, reader.apply(state, range.start()).stream()).toList()));
        }
      }
      return Reply.NULL_ARRAY;
    });
  }

  /**
   * Executes {@code LMPOP} or {@code ZMPOP}: {@code numkeys key... end [COUNT count]}. In {@code
   * BLMPOP} and {@code BZMPOP}, a timeout precedes that.
   *
   * @param isLastEnd parses the keyword of an end, or throws a syntax error
   */
  public static Reply popFromFirstKey(
      CollectionType type,
      KeyspaceWriter keyspace,
      Arguments arguments,
      Predicate<String> isLastEnd,
      RangeReader reader) {
    boolean hasTimeout = arguments.commandName().startsWith("b");
    int firstKeyIndex = hasTimeout ? 3 : 2;
    long keyCount = arguments.getLong(firstKeyIndex - 1, 1, "ERR numkeys should be greater than 0");
    int endIndex = firstKeyIndex + Math.clamp(keyCount, 1, arguments.getCount());
    boolean popsLast = isLastEnd.test(arguments.getKeyword(endIndex));
    boolean hasCount =
        arguments.getCount() > endIndex + 2 && arguments.getKeyword(endIndex + 1).equals("COUNT");
    long count =
        hasCount ? arguments.getLong(endIndex + 2, 1, "ERR count should be greater than 0") : 1;
    if (arguments.getCount() != endIndex + (hasCount ? 3 : 1)) {
      throw Arguments.createSyntaxError();
    }
    if (hasTimeout) {
      var _ = BlockingCall.parseTimeout(arguments);
    }
    for (int index = firstKeyIndex; index < endIndex; index++) {
      CollectionEditor collection = type.openEditor(keyspace, arguments.getBytes(index));
      if (!collection.isEmpty()) {
        return Reply.array(
            Reply.bulk(arguments.getBytes(index)),
            popElements(collection, popsLast, count, reader));
      }
    }
    return Reply.NULL_ARRAY;
  }
}
