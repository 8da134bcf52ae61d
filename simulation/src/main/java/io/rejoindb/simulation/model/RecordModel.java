package io.rejoindb.simulation.model;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/** The commands whose names start with {@code RJ.}. */
final class RecordModel {
  /** A page ends at 1 MiB by the server's estimate, which is rough for a streamed hash. */
  private static final int MIN_FULL_PAGE_BYTES = 128 << 10;

  private RecordModel() {}

  static ReplyPattern executeCommand(ModelExecution model, String name, List<String> words) {
    ModelRecord record = model.findRecord(words.get(1));
    return switch (name) {
      case "RJ.VERSION" -> record == null ? ReplyPattern.ofInteger(0) : record.version();
      case "RJ.GET" ->
          record == null
              ? ReplyPattern.NULL
              : ReplyPattern.ofElements(record.version(), record.toPattern());
      case "RJ.RANGE" -> readPage(model.getState(), words);
      case "RJ.TXN" -> executeTransaction(model, words);
      case "RJ.ONCE" -> executeOnce(model, words);
      default -> throw new IllegalArgumentException("the model has no command " + name);
    };
  }

  private static ReplyPattern readPage(ModelState state, List<String> words) {
    NavigableMap<String, ModelRecord> records = state.getRecords();
    records = words.contains("REVERSE") ? records.descendingMap() : records;
    records =
        words.contains("AFTER")
            ? records.tailMap(words.get(words.indexOf("AFTER") + 1), false)
            : records;
    var matches =
        records.entrySet().stream()
            .filter(entry -> entry.getKey().startsWith(words.get(1)))
            .toList();
    int limit =
        words.contains("LIMIT")
            ? Integer.parseInt(words.get(words.indexOf("LIMIT") + 1))
            : matches.size();
    List<ReplyPattern> pages = new ArrayList<>();
    List<ReplyPattern> rows = new ArrayList<>();
    long pageBytes = 0;
    for (var entry : matches.subList(0, Math.min(limit, matches.size()))) {
      ReplyPattern key = ReplyPattern.ofText(entry.getKey());
      rows.add(
          ReplyPattern.ofElements(key, entry.getValue().version(), entry.getValue().toPattern()));
      pageBytes += entry.getValue().computeLength();
      if (pageBytes >= MIN_FULL_PAGE_BYTES || (rows.size() == limit && limit < matches.size())) {
        pages.add(ReplyPattern.ofElements(key, new ReplyPattern.Elements(List.copyOf(rows))));
      }
    }
    if (matches.size() <= limit) {
      pages.add(ReplyPattern.ofElements(ReplyPattern.NULL, new ReplyPattern.Elements(rows)));
    }
    return new ReplyPattern.AnyOf(pages);
  }

  private static ReplyPattern executeTransaction(ModelExecution model, List<String> words) {
    int index = 2;
    for (int conditionIndex = 0; words.get(index).equals("IF"); conditionIndex++) {
      int startIndex = index + 1;
      do {
        index++;
      } while (!words.get(index).equals("IF") && !words.get(index).equals("DO"));
      if (!isConditionMet(
          model.findRecord(words.get(startIndex)), words.subList(startIndex + 1, index))) {
        return ReplyPattern.ofElements(
            ReplyPattern.ofInteger(0), ReplyPattern.ofInteger(conditionIndex));
      }
    }
    List<ReplyPattern> replies = new ArrayList<>();
    while (index < words.size()) {
      int endIndex = index + 2 + Integer.parseInt(words.get(index + 1));
      replies.add(model.executeCommand(words.subList(index + 2, endIndex)));
      if (replies.getLast() instanceof ReplyPattern.ErrorCode) {
        throw new ModelError("TXNABORT");
      }
      index = endIndex;
    }
    return ReplyPattern.ofElements(ReplyPattern.ofInteger(1), new ReplyPattern.Elements(replies));
  }

  /**
   * A {@code VERSION} operand must be 0 or come from a reply, so that no unbound version equals it.
   */
  private static boolean isConditionMet(@Nullable ModelRecord record, List<String> condition) {
    String operand = condition.getLast();
    return switch (condition.getFirst()) {
      case "EXISTS" -> record != null;
      case "MISSING" -> record == null;
      case "VERSION" ->
          record == null
              ? operand.equals("0")
              : record.version().isBoundTo(Long.parseLong(operand));
      case "FIELD" ->
          record != null
              && isComparisonTrue(record.fields().get(condition.get(1)), condition.get(2), operand);
      case "VALUE" ->
          record != null && isComparisonTrue(record.string(), condition.get(1), operand);
      default -> throw new IllegalArgumentException("the model has no condition " + condition);
    };
  }

  private static boolean isComparisonTrue(@Nullable String value, String operator, String operand) {
    return value != null && value.equals(operand) == operator.equals("EQ");
  }

  private static ReplyPattern executeOnce(ModelExecution model, List<String> words) {
    String token = words.get(2);
    List<String> arguments = words.subList(1, words.size());
    ModelState.TokenUse use = model.getState().findTokenUse(words.get(1), token);
    if (use != null && use.reply() != null) {
      return use.command().equals(arguments)
          ? use.reply()
          : new ReplyPattern.ErrorCode("TOKENREUSED");
    }
    ReplyPattern reply = model.executeCommand(words.subList(3, words.size()));
    model.setState(model.getState().addTokenUse(words.get(1), token, arguments, reply));
    return reply;
  }
}
