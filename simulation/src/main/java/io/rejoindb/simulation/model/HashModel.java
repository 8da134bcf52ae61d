package io.rejoindb.simulation.model;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The commands on hashes. */
final class HashModel {
  private HashModel() {}

  static ReplyPattern executeCommand(ModelExecution model, String name, List<String> words) {
    String key = words.get(1);
    ModelRecord record = model.findRecord(key, false);
    Map<String, String> fields = new TreeMap<>(record == null ? Map.of() : record.fields());
    int oldCount = fields.size();
    List<String> arguments = words.subList(2, words.size());
    return switch (name) {
      case "HGET" -> ReplyPattern.ofText(fields.get(arguments.getFirst()));
      case "HMGET" ->
          new ReplyPattern.Elements(
              arguments.stream().map(field -> ReplyPattern.ofText(fields.get(field))).toList());
      case "HGETALL" -> new ReplyPattern.Fields(fields);
      case "HLEN" -> ReplyPattern.ofInteger(oldCount);
      case "HSET" -> {
        for (int index = 0; index < arguments.size(); index += 2) {
          fields.put(arguments.get(index), arguments.get(index + 1));
        }
        updateHash(model, key, fields);
        yield ReplyPattern.ofInteger((long) fields.size() - oldCount);
      }
      case "HINCRBY" -> {
        long sum =
            ModelExecution.addToInteger(fields.get(arguments.getFirst()), arguments.getLast());
        fields.put(arguments.getFirst(), Long.toString(sum));
        updateHash(model, key, fields);
        yield ReplyPattern.ofInteger(sum);
      }
      case "HDEL" -> {
        if (fields.keySet().removeAll(arguments)) {
          updateHash(model, key, fields);
        }
        yield ReplyPattern.ofInteger((long) oldCount - fields.size());
      }
      default -> throw new IllegalArgumentException("the model has no command " + name);
    };
  }

  private static void updateHash(ModelExecution model, String key, Map<String, String> fields) {
    if (fields.isEmpty()) {
      model.deleteRecord(key);
    } else {
      model.putRecord(key, null, fields, model.findExpiryTime(key));
    }
  }
}
