package io.rejoindb.records.type.sortedset;

import io.rejoindb.commands.syntax.Arguments;
import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.records.handler.Command;
import io.rejoindb.records.handler.CommandHandlers;
import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.records.type.collection.CollectionEditor;
import io.rejoindb.records.type.collection.CollectionReader;
import io.rejoindb.records.type.collection.CollectionReplies;
import io.rejoindb.records.type.collection.RankRange;
import io.rejoindb.resp.Reply;
import org.jspecify.annotations.Nullable;

/** The commands that list, count, copy or remove a range of a sorted set. */
final class RangeCommands {
  private static final SortedSetType TYPE = SortedSetType.INSTANCE;

  private RangeCommands() {}

  static void addHandlers(CommandHandlers handlers) {
    handlers
        .addRead("zrange", createListHandler(null, false))
        .addRead("zrevrange", createListHandler(RangeKind.RANK, true))
        .addRead("zrangebyscore", createListHandler(RangeKind.SCORE, false))
        .addRead("zrevrangebyscore", createListHandler(RangeKind.SCORE, true))
        .addRead("zrangebylex", createListHandler(RangeKind.LEX, false))
        .addRead("zrevrangebylex", createListHandler(RangeKind.LEX, true))
        .addRead("zcount", createCountHandler(RangeKind.SCORE))
        .addRead("zlexcount", createCountHandler(RangeKind.LEX))
        .addTrim("zremrangebyrank", createRemovalHandler(RangeKind.RANK))
        .addTrim("zremrangebyscore", createRemovalHandler(RangeKind.SCORE))
        .addTrim("zremrangebylex", createRemovalHandler(RangeKind.LEX))
        .addWrite("zrangestore", RangeCommands::executeZrangestore);
  }

  /** Returns the members in {@code range}, as pairs with their scores if {@code withScores}. */
  static Reply readRange(CollectionReader sortedSet, RankRange range, boolean withScores) {
    return withScores
        ? readPairs(sortedSet, range, Reply.AggregateKind.PAIRS)
        : CollectionReplies.readRanked(
            sortedSet,
            range.count(),
            Reply.AggregateKind.ARRAY,
            (state, index) -> readMember(state, range.getRank(index)));
  }

  /** Returns an aggregate of alternating members and scores. */
  static Reply readPairs(CollectionReader sortedSet, RankRange range, Reply.AggregateKind kind) {
    return CollectionReplies.readRanked(
        sortedSet,
        2 * range.count(),
        kind,
        (state, index) ->
            index % 2 == 0
                ? readMember(state, range.getRank(index / 2))
                : readScore(state, range.getRank(index / 2)));
  }

  static Reply readMember(CollectionReader sortedSet, long rank) {
    return CollectionReplies.readNameAt(sortedSet, rank);
  }

  static Reply readScore(CollectionReader sortedSet, long rank) {
    return CollectionReplies.holdNumber(
        sortedSet, Reply.float64(ScoreOrder.extractScore(sortedSet.getRanks().getKey(rank))));
  }

  private static Command.Handler<KeyspaceReader> createListHandler(
      @Nullable RangeKind kind, boolean isDescending) {
    return (keyspace, arguments) -> {
      RangeQuery query = new RangeQuery(arguments, 2, kind, isDescending, true);
      CollectionReader sortedSet = TYPE.openReader(keyspace, arguments.getKey());
      return readRange(sortedSet, query.findRanks(sortedSet), query.hasScores());
    };
  }

  private static Command.Handler<KeyspaceReader> createCountHandler(RangeKind kind) {
    return (keyspace, arguments) -> {
      RangeKind.Range range = kind.parseRange(arguments, 2, false);
      return Reply.integer(range.findRanks(TYPE.openReader(keyspace, arguments.getKey())).count());
    };
  }

  private static Command.Handler<KeyspaceWriter> createRemovalHandler(RangeKind kind) {
    return (keyspace, arguments) -> {
      RangeKind.Range range = kind.parseRange(arguments, 2, false);
      CollectionEditor sortedSet = TYPE.openEditor(keyspace, arguments.getKey());
      RankRange ranks = range.findRanks(sortedSet);
      Reply reply = Reply.integer(ranks.count());
      try {
        return keyspace.runAtomically(() -> {
          sortedSet.removeRanks(ranks.start(), ranks.count());
          sortedSet.save();
          return reply;
        });
      } catch (CommandException failure) {
        if (failure.getKind() != CommandException.Kind.LIMIT) {
          throw failure;
        }
        // Each removal logs its member, so the remaining members may fit where the removals do not.
        CollectionEditor restored = TYPE.openEditor(keyspace, arguments.getKey());
        restored.rewriteWithoutRanks(ranks.start(), ranks.count());
        restored.save();
        return reply;
      }
    };
  }

  private static Reply executeZrangestore(KeyspaceWriter keyspace, Arguments arguments) {
    RangeQuery query = new RangeQuery(arguments, 3, null, false, false);
    CollectionReader source = TYPE.openReader(keyspace, arguments.getBytes(2));
    RankRange range = query.findRanks(source);
    TYPE.storeElements(
        keyspace, arguments.getKey(), source.readRanks(range.start(), range.count()).stream());
    return Reply.integer(range.count());
  }
}
