package io.rejoindb.simulation.model;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The commands on lists, sets and sorted sets. Scores are integers, and indexes are not negative.
 */
final class CollectionModel {
  static final Set<String> NAMES =
      Set.of(
          "LLEN",
          "LINDEX",
          "LRANGE",
          "LPUSH",
          "RPUSH",
          "LPOP",
          "LREM",
          "LINSERT",
          "LTRIM",
          "RPOPLPUSH",
          "SCARD",
          "SISMEMBER",
          "SMEMBERS",
          "SADD",
          "SREM",
          "ZCARD",
          "ZRANK",
          "ZRANGE",
          "ZADD",
          "ZREM",
          "ZREMRANGEBYRANK");

  private final ModelExecution model;
  private final String key;
  private final ModelCollection original;
  private final List<String> elements;
  private final Map<String, Long> scores;

  private CollectionModel(ModelExecution model, String key, String type) {
    this.model = model;
    this.key = key;
    original = ModelCollection.findOrCreate(model, key, type);
    elements = new ArrayList<>(original.elements());
    scores = new HashMap<>(original.scores());
  }

  static ReplyPattern executeCommand(ModelExecution model, String name, List<String> words) {
    String type = name.startsWith("S") ? "set" : name.startsWith("Z") ? "zset" : "list";
    return new CollectionModel(model, words.get(1), type)
        .execute(name, words.subList(2, words.size()));
  }

  private ReplyPattern execute(String name, List<String> arguments) {
    return switch (name) {
      case "LLEN", "SCARD", "ZCARD" -> ReplyPattern.ofInteger(elements.size());
      case "LRANGE", "SMEMBERS", "ZRANGE" -> original.toPattern();
      case "LINDEX" ->
          ReplyPattern.ofText(
              elements.stream()
                  .skip(Long.parseLong(arguments.getFirst()))
                  .findFirst()
                  .orElse(null));
      case "SISMEMBER" -> ReplyPattern.ofInteger(elements.contains(arguments.getFirst()) ? 1 : 0);
      case "ZRANK" ->
          elements.contains(arguments.getFirst())
              ? ReplyPattern.ofInteger(elements.indexOf(arguments.getFirst()))
              : ReplyPattern.NULL;
      case "LPOP" -> ReplyPattern.ofText(popValue(0));
      case "RPOPLPUSH" -> {
        String value = popValue(elements.size() - 1);
        if (value != null) {
          new CollectionModel(model, arguments.getFirst(), "list").execute("LPUSH", List.of(value));
        }
        yield ReplyPattern.ofText(value);
      }
      default -> {
        ReplyPattern reply = executeWrite(name, arguments);
        saveChanges();
        yield reply;
      }
    };
  }

  private ReplyPattern executeWrite(String name, List<String> arguments) {
    switch (name) {
      case "LPUSH" -> elements.addAll(0, arguments.reversed());
      case "RPUSH" -> elements.addAll(arguments);
      case "LINSERT" -> {
        if (!elements.contains(arguments.get(1))) {
          return ReplyPattern.ofInteger(elements.isEmpty() ? 0 : -1);
        }
        elements.add(elements.indexOf(arguments.get(1)), arguments.get(2));
      }
      case "LTRIM" -> {
        List<String> kept = List.copyOf(selectRange(arguments));
        elements.clear();
        elements.addAll(kept);
        return ReplyPattern.OK;
      }
      case "LREM" -> elements.removeIf(arguments.get(1)::equals);
      case "SREM", "ZREM" -> elements.removeAll(arguments);
      case "ZREMRANGEBYRANK" -> selectRange(arguments).clear();
      case "SADD" ->
          arguments.stream()
              .distinct()
              .filter(member -> !original.elements().contains(member))
              .forEach(elements::add);
      case "ZADD" -> addScoredMembers(arguments);
      default -> throw new IllegalArgumentException("the model has no command " + name);
    }
    boolean repliesLength = name.endsWith("PUSH") || name.equals("LINSERT");
    return ReplyPattern.ofInteger(
        Math.abs(elements.size() - (repliesLength ? 0 : original.elements().size())));
  }

  private void addScoredMembers(List<String> arguments) {
    for (int index = 0; index < arguments.size(); index += 2) {
      if (scores.put(arguments.get(index + 1), Long.parseLong(arguments.get(index))) == null) {
        elements.add(arguments.get(index + 1));
      }
    }
    elements.sort(
        Comparator.<String>comparingLong(member -> requireNonNull(scores.get(member)))
            .thenComparing(Comparator.naturalOrder()));
  }

  private List<String> selectRange(List<String> arguments) {
    int endIndex = Math.min(elements.size(), Integer.parseInt(arguments.get(1)) + 1);
    return elements.subList(Math.min(endIndex, Integer.parseInt(arguments.get(0))), endIndex);
  }

  private @Nullable String popValue(int index) {
    String value = elements.isEmpty() ? null : elements.remove(index);
    saveChanges();
    return value;
  }

  private void saveChanges() {
    scores.keySet().retainAll(new HashSet<>(elements));
    ModelCollection changed = new ModelCollection(original.type(), elements, scores);
    if (elements.isEmpty()) {
      model.deleteRecord(key);
    } else if (!changed.equals(original)) {
      model.putRecord(key, null, Map.of(), changed, model.findExpiryTime(key));
    }
  }
}
