package io.rejoindb.records.type.sortedset;

import io.rejoindb.commands.syntax.Arguments;
import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.records.type.collection.CollectionReader;
import io.rejoindb.records.type.collection.RankRange;
import io.rejoindb.records.type.rank.RankTree;
import java.util.Arrays;

/** What the two bounds of a range in a sorted set are. */
enum RangeKind {
  RANK,
  SCORE,
  /** Members, which is meaningful only if their scores do not contradict their order. */
  LEX;

  /** A parsed range, which finds its ranks in a sorted set. */
  interface Range {
    RankRange findRanks(CollectionReader sortedSet);
  }

  /** Finds the rank at which a range starts, or before which it ends. */
  private interface Bound {
    long findRank(CollectionReader sortedSet);
  }

  /** Parses the bounds at {@code index}, which are in the order in which the range is listed. */
  Range parseRange(Arguments arguments, int index, boolean isDescending) {
    if (this == RANK) {
      long first = arguments.getLong(index);
      long last = arguments.getLong(index + 1);
      return sortedSet -> {
        RankRange indexes = RankRange.ofIndexes(first, last, sortedSet.getElementCount());
        return new RankRange(0, sortedSet.getElementCount(), isDescending)
            .slice(indexes.start(), indexes.count());
      };
    }
    Bound min = parseBound(arguments.getBytes(isDescending ? index + 1 : index), false);
    Bound max = parseBound(arguments.getBytes(isDescending ? index : index + 1), true);
    return sortedSet -> {
      RankRange range = RankRange.between(min.findRank(sortedSet), max.findRank(sortedSet));
      return isDescending ? range.reverse() : range;
    };
  }

  private Bound parseBound(byte[] word, boolean isMax) {
    boolean isExclusive = word.length > 0 && word[0] == '(';
    boolean followsEqualElements = isMax != isExclusive;
    if (this == LEX) {
      return parseMemberBound(word, followsEqualElements);
    }
    double score =
        Scores.parseArgument(
            isExclusive ? Arrays.copyOfRange(word, 1, word.length) : word,
            "ERR min or max is not a float");
    byte[] key =
        followsEqualElements
            ? ScoreOrder.createKeyAbove(score)
            : ScoreOrder.createKey(score, new byte[0]);
    return sortedSet -> sortedSet.getRanks().countKeysBelow(key);
  }

  private static Bound parseMemberBound(byte[] word, boolean followsEqualElement) {
    if (word.length == 1 && (word[0] == '-' || word[0] == '+')) {
      return sortedSet -> word[0] == '-' ? 0 : sortedSet.getElementCount();
    }
    if (word.length == 0 || (word[0] != '(' && word[0] != '[')) {
      throw new CommandException("ERR min or max not valid string range item");
    }
    // A trailing zero byte makes the lowest member that is above the given one.
    byte[] member = Arrays.copyOfRange(word, 1, word.length + (followsEqualElement ? 1 : 0));
    return sortedSet -> sortedSet.getElementCount() == 0 ? 0 : countMembersBelow(sortedSet, member);
  }

  private static long countMembersBelow(CollectionReader sortedSet, byte[] member) {
    RankTree ranks = sortedSet.getRanks();
    double score = ScoreOrder.extractScore(ranks.getKey(0));
    if (score == ScoreOrder.extractScore(ranks.getKey(ranks.getKeyCount() - 1))) {
      return ScoreOrder.countMembersBelow(sortedSet, score, member);
    }
    long low = 0;
    for (long high = ranks.getKeyCount(); low < high; ) {
      long middle = (low + high) >>> 1;
      if (Arrays.compareUnsigned(sortedSet.getNameAt(middle), member) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
