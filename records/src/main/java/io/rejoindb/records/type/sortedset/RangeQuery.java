package io.rejoindb.records.type.sortedset;

import io.rejoindb.commands.syntax.Arguments;
import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.records.type.collection.CollectionReader;
import io.rejoindb.records.type.collection.RankRange;
import org.jspecify.annotations.Nullable;

/** The arguments of {@code ZRANGE} and its variants, after the key. */
final class RangeQuery {
  private static final long NO_LIMIT = -1;

  private final RangeKind.Range range;
  private long offset;
  private long limit = NO_LIMIT;
  private boolean withScores;

  /**
   * Parses the bounds at {@code index}, and the options that follow them.
   *
   * @param fixedKind null if options choose the kind and the direction
   */
  RangeQuery(
      Arguments arguments,
      int index,
      @Nullable RangeKind fixedKind,
      boolean isDescending,
      boolean allowsScores) {
    RangeKind kind = fixedKind;
    boolean isReversed = isDescending;
    for (int optionIndex = index + 2; optionIndex < arguments.getCount(); optionIndex++) {
      String keyword = arguments.getKeyword(optionIndex);
      if (keyword.equals("WITHSCORES") && allowsScores) {
        withScores = true;
      } else if (keyword.equals("LIMIT") && optionIndex + 2 < arguments.getCount()) {
        offset = arguments.getLong(++optionIndex);
        limit = arguments.getLong(++optionIndex);
      } else if (keyword.equals("REV") && fixedKind == null && !isReversed) {
        isReversed = true;
      } else if ((keyword.equals("BYSCORE") || keyword.equals("BYLEX")) && kind == null) {
        kind = keyword.equals("BYLEX") ? RangeKind.LEX : RangeKind.SCORE;
      } else {
        throw Arguments.createSyntaxError();
      }
    }
    kind = kind == null ? RangeKind.RANK : kind;
    if (kind == RangeKind.RANK && limit != NO_LIMIT) {
      throw new CommandException(
          "ERR syntax error, LIMIT is only supported in combination with either BYSCORE or BYLEX");
    }
    if (kind == RangeKind.LEX && withScores) {
      throw new CommandException(
          "ERR syntax error, WITHSCORES not supported in combination with BYLEX");
    }
    offset = kind == RangeKind.RANK ? 0 : offset;
    range = kind.parseRange(arguments, index, isReversed);
  }

  boolean hasScores() {
    return withScores;
  }

  /** A negative offset selects nothing, and a negative limit is none. */
  RankRange findRanks(CollectionReader sortedSet) {
    return range
        .findRanks(sortedSet)
        .slice(offset < 0 ? Long.MAX_VALUE : offset, limit < 0 ? Long.MAX_VALUE : limit);
  }
}
