package io.rejoindb.records.type.sortedset;

import io.rejoindb.commands.syntax.Arguments;
import io.rejoindb.records.handler.CommandHandlers;
import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.records.type.collection.CollectionCommands;
import io.rejoindb.records.type.collection.CollectionReader;
import io.rejoindb.records.type.collection.CollectionReplies;
import io.rejoindb.records.type.collection.ElementSampler;
import io.rejoindb.records.type.collection.ElementScans;
import io.rejoindb.records.type.collection.PopCommands;
import io.rejoindb.records.type.collection.RankRange;
import io.rejoindb.resp.Reply;
import java.util.List;

/** The commands that look up, sample, remove or pop the members of a sorted set. */
final class SortedSetCommands {
  private static final SortedSetType TYPE = SortedSetType.INSTANCE;

  private SortedSetCommands() {}

  static void addHandlers(CommandHandlers handlers) {
    CollectionCommands shared = new CollectionCommands(TYPE);
    handlers
        .addRead("zcard", shared::countElements)
        .addRead("zscore", SortedSetCommands::executeZscore)
        .addRead("zmscore", SortedSetCommands::executeZmscore)
        .addRead("zrank", (keyspace, arguments) -> findRank(keyspace, arguments, false))
        .addRead("zrevrank", (keyspace, arguments) -> findRank(keyspace, arguments, true))
        .addRead("zrandmember", SortedSetCommands::executeZrandmember)
        .addRead("zscan", SortedSetCommands::executeZscan)
        .addWrite("zrem", shared::removeElements)
        .addWrite("zpopmin", (keyspace, arguments) -> popMembers(keyspace, arguments, false))
        .addWrite("zpopmax", (keyspace, arguments) -> popMembers(keyspace, arguments, true))
        .addWrite(
            "bzpopmin", PopCommands.createBlockingPop(TYPE, false, SortedSetCommands::readPair))
        .addWrite(
            "bzpopmax", PopCommands.createBlockingPop(TYPE, true, SortedSetCommands::readPair))
        .addWrite("bzmpop", SortedSetCommands::executeZmpop)
        .addWrite("zmpop", SortedSetCommands::executeZmpop);
  }

  private static Reply executeZscore(KeyspaceReader keyspace, Arguments arguments) {
    return Scores.createReply(
        TYPE.openReader(keyspace, arguments.getKey()).findRow(arguments.getBytes(2)));
  }

  private static Reply executeZmscore(KeyspaceReader keyspace, Arguments arguments) {
    CollectionReader sortedSet = TYPE.openReader(keyspace, arguments.getKey());
    return Reply.array(
        arguments.getWordsFrom(2).stream()
            .map(member -> Scores.createReply(sortedSet.findRow(member)))
            .toList());
  }

  private static Reply findRank(
      KeyspaceReader keyspace, Arguments arguments, boolean isDescending) {
    if (arguments.getCount() > 4) {
      throw Arguments.createArityError(arguments.commandName());
    }
    boolean withScore = arguments.getCount() == 4;
    if (withScore && !arguments.getKeyword(3).equals("WITHSCORE")) {
      throw Arguments.createSyntaxError();
    }
    CollectionReader sortedSet = TYPE.openReader(keyspace, arguments.getKey());
    byte[] member = arguments.getBytes(2);
    byte[] value = sortedSet.findRow(member);
    if (value == null) {
      return withScore ? Reply.NULL_ARRAY : Reply.NULL;
    }
    long rank = ScoreOrder.countMembersBelow(sortedSet, Scores.decodeScore(value), member);
    Reply reply = Reply.integer(isDescending ? sortedSet.getElementCount() - 1 - rank : rank);
    return withScore ? Reply.array(reply, Scores.createReply(value)) : reply;
  }

  private static Reply executeZrandmember(KeyspaceReader keyspace, Arguments arguments) {
    return ElementSampler.pickElements(
        TYPE, keyspace, arguments, "WITHSCORES", Scores::createReply);
  }

  private static Reply executeZscan(KeyspaceReader keyspace, Arguments arguments) {
    return ElementScans.scanElements(TYPE, keyspace, arguments, "NOSCORES");
  }

  private static Reply popMembers(
      KeyspaceWriter keyspace, Arguments arguments, boolean popsHighest) {
    if (arguments.getCount() > 3) {
      throw Arguments.createSyntaxError();
    }
    long count = PopCommands.parseCount(arguments);
    Reply.AggregateKind kind =
        arguments.getCount() == 3 ? Reply.AggregateKind.PAIRS : Reply.AggregateKind.ARRAY;
    return PopCommands.popElements(
        TYPE.openEditor(keyspace, arguments.getKey()),
        popsHighest,
        count,
        (sortedSet, range) -> RangeCommands.readPairs(sortedSet, range, kind));
  }

  private static Reply executeZmpop(KeyspaceWriter keyspace, Arguments arguments) {
    return PopCommands.popFromFirstKey(
        TYPE, keyspace, arguments, SortedSetCommands::isMax, SortedSetCommands::readNestedPairs);
  }

  /** Unlike pairs, these are arrays in RESP2 too. */
  private static Reply readNestedPairs(CollectionReader sortedSet, RankRange range) {
    return CollectionReplies.readRanked(
        sortedSet,
        range.count(),
        Reply.AggregateKind.ARRAY,
        (state, index) -> Reply.array(readPair(state, range.getRank(index))));
  }

  private static List<Reply> readPair(CollectionReader sortedSet, long rank) {
    return List.of(
        RangeCommands.readMember(sortedSet, rank), RangeCommands.readScore(sortedSet, rank));
  }

  private static boolean isMax(String keyword) {
    if (!keyword.equals("MIN") && !keyword.equals("MAX")) {
      throw Arguments.createSyntaxError();
    }
    return keyword.equals("MAX");
  }
}
