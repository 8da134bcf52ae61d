package io.rejoindb.records.type.stream;

import io.rejoindb.commands.syntax.Arguments;
import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.records.type.collection.RankRange;
import org.jspecify.annotations.Nullable;

/** The options of {@code XADD} and {@code XTRIM}. */
final class TrimOptions {
  /** Valkey's default for {@code LIMIT} with {@code ~}. */
  private static final long DEFAULT_LIMIT = 10_000;

  private long maxLength = -1;
  private @Nullable StreamId minId;
  private boolean isApproximate;

  /** Is -1 without {@code LIMIT}, and 0 for no limit. */
  private long limit = -1;

  private boolean createsStream = true;
  private int endIndex = 2;

  /** Parses options up to the first word that is none. */
  TrimOptions(Arguments arguments, boolean isAdd) {
    for (; endIndex < arguments.getCount(); endIndex++) {
      String keyword = arguments.getKeyword(endIndex);
      boolean hasOperand = endIndex + 1 < arguments.getCount();
      if (hasOperand && (keyword.equals("MAXLEN") || keyword.equals("MINID"))) {
        parseThreshold(arguments, keyword);
      } else if (hasOperand && keyword.equals("LIMIT")) {
        limit = parseAmount(arguments, keyword);
      } else if (isAdd && keyword.equals("NOMKSTREAM")) {
        createsStream = false;
      } else if (isAdd) {
        break;
      } else {
        throw Arguments.createSyntaxError();
      }
    }
  }

  /** Throws for options that do not fit together. */
  void checkCombination(boolean needsThreshold) {
    if (limit > 0 && !hasThreshold()) {
      throw createError("LIMIT cannot be used without specifying a trimming strategy");
    }
    if (needsThreshold && !hasThreshold()) {
      throw createError("XTRIM must be called with a trimming strategy");
    }
    if (limit >= 0 && !isApproximate) {
      throw createError("LIMIT cannot be used without the special ~ option");
    }
  }

  /** Returns the index of the first word behind the options. */
  int getEndIndex() {
    return endIndex;
  }

  boolean createsStream() {
    return createsStream;
  }

  /** Removes the oldest entries, and returns their number. With {@code ~} it stops at the limit. */
  long trimStream(StoredStream stream) {
    if (!hasThreshold()) {
      return 0;
    }
    long excessCount =
        minId == null
            ? stream.getLength() - maxLength
            : stream.entries.findRanks(new IdRange(minId, StreamId.MAX)).start();
    long maxCount =
        !isApproximate || limit == 0 ? Long.MAX_VALUE : limit < 0 ? DEFAULT_LIMIT : limit;
    long count = Math.clamp(excessCount, 0, maxCount);
    if (count > 0) {
      stream.removeRanks(RankRange.between(0, count));
    }
    return count;
  }

  private boolean hasThreshold() {
    return maxLength >= 0 || minId != null;
  }

  private void parseThreshold(Arguments arguments, String keyword) {
    if (hasThreshold()) {
      throw createError("MAXLEN and MINID options at the same time are not compatible");
    }
    String operator = endIndex + 2 < arguments.getCount() ? arguments.getText(endIndex + 1) : "";
    isApproximate = operator.equals("~");
    endIndex += isApproximate || operator.equals("=") ? 1 : 0;
    if (keyword.equals("MAXLEN")) {
      maxLength = parseAmount(arguments, keyword);
    } else {
      minId = StreamId.parse(arguments.getText(++endIndex));
    }
  }

  private long parseAmount(Arguments arguments, String keyword) {
    long amount = arguments.getLong(++endIndex);
    if (amount < 0) {
      throw new CommandException("ERR The " + keyword + " argument must be >= 0.");
    }
    return amount;
  }

  private static CommandException createError(String reason) {
    return new CommandException("ERR syntax error, " + reason);
  }
}
