package io.rejoindb.simulation.model;

import static java.util.Objects.requireNonNullElse;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The commands on strings. */
final class StringModel {
  private StringModel() {}

  static ReplyPattern executeCommand(ModelExecution model, String name, List<String> words) {
    return switch (name) {
      case "SET" -> executeSet(model, words);
      case "MGET" ->
          new ReplyPattern.Elements(
              words.stream()
                  .skip(1)
                  .map(key -> {
                    ModelRecord record = model.findRecord(key);
                    return ReplyPattern.ofText(record == null ? null : record.string());
                  })
                  .toList());
      case "MSET" -> {
        for (int index = 1; index < words.size(); index += 2) {
          model.putRecord(words.get(index), words.get(index + 1), Map.of(), null);
        }
        yield ReplyPattern.OK;
      }
      default -> executeOnString(model, name, words);
    };
  }

  private static ReplyPattern executeOnString(
      ModelExecution model, String name, List<String> words) {
    String key = words.get(1);
    String value = findString(model, key);
    String text = requireNonNullElse(value, "");
    return switch (name) {
      case "GET" -> ReplyPattern.ofText(value);
      case "STRLEN" -> ReplyPattern.ofInteger(text.length());
      case "GETRANGE" ->
          ReplyPattern.ofText(
              getSubstring(
                  text, Integer.parseInt(words.get(2)), Integer.parseInt(words.get(3)) + 1));
      case "GETDEL" -> {
        model.deleteRecord(key);
        yield ReplyPattern.ofText(value);
      }
      case "APPEND" -> updateString(model, key, text + words.get(2));
      case "SETRANGE" -> {
        int offset = Integer.parseInt(words.get(2));
        String prefix = getSubstring(text, 0, offset);
        String suffix = getSubstring(text, offset + words.get(3).length(), Integer.MAX_VALUE);
        yield updateString(
            model, key, prefix + "\0".repeat(offset - prefix.length()) + words.get(3) + suffix);
      }
      case "INCRBY" -> {
        long sum = ModelExecution.addToInteger(value, words.get(2));
        updateString(model, key, Long.toString(sum));
        yield ReplyPattern.ofInteger(sum);
      }
      default -> throw new IllegalArgumentException("the model has no command " + name);
    };
  }

  private static ReplyPattern executeSet(ModelExecution model, List<String> words) {
    String key = words.get(1);
    List<String> options = words.subList(3, words.size());
    ReplyPattern oldValue =
        options.contains("GET") ? ReplyPattern.ofText(findString(model, key)) : null;
    boolean isApplied = !options.contains(model.findRecord(key) == null ? "XX" : "NX");
    if (isApplied) {
      Variable expiryTime = options.contains("KEEPTTL") ? model.findExpiryTime(key) : null;
      if (options.contains("PXAT")) {
        expiryTime = Variable.createBound(Long.parseLong(options.getLast()));
      } else if (options.contains("PX")) {
        expiryTime = model.createExpiryTime(Long.parseLong(options.getLast()));
      }
      model.putRecord(key, words.get(2), Map.of(), expiryTime);
    }
    return requireNonNullElse(oldValue, isApplied ? ReplyPattern.OK : ReplyPattern.NULL);
  }

  private static @Nullable String findString(ModelExecution model, String key) {
    ModelRecord record = model.findRecord(key, true);
    return record == null ? null : record.string();
  }

  /** Keeps the expiry time, and returns the new length. */
  private static ReplyPattern updateString(ModelExecution model, String key, String value) {
    model.putRecord(key, value, Map.of(), model.findExpiryTime(key));
    return ReplyPattern.ofInteger(value.length());
  }

  private static String getSubstring(String text, int start, int end) {
    return text.substring(Math.min(start, text.length()), Math.min(end, text.length()));
  }
}
