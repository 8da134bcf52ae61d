package io.rejoindb.simulation.model;

import io.rejoindb.resp.Reply;
import java.util.HashSet;
import java.util.List;
import java.util.Map;

/**
 * A list, a set, a sorted set or a stream. Immutable.
 *
 * @param type as {@code TYPE} replies it
 * @param elements in the order of their ranks
 * @param scores by member; empty for a list or a set
 */
record ModelCollection(String type, List<String> elements, Map<String, Long> scores) {
  /** The members of a set, in any order. */
  private record Members(List<String> members) implements ReplyPattern {
    @Override
    public boolean matches(Reply reply, Map<Variable, Long> bindings) {
      return reply instanceof Reply.Set(List<Reply> actual)
          && actual.size() == members.size()
          && new HashSet<>(actual).containsAll(members.stream().map(Reply::bulk).toList());
    }
  }

  /** Returns the collection at {@code key}, or an empty one. Throws for another type. */
  static ModelCollection findOrCreate(ModelExecution model, String key, String type) {
    ModelRecord record = model.findRecord(key);
    ModelCollection found =
        record == null ? new ModelCollection(type, List.of(), Map.of()) : record.collection();
    if (found == null || !found.type().equals(type)) {
      throw new ModelError("WRONGTYPE");
    }
    return found;
  }

  /** Returns the reply of {@code SMEMBERS}, {@code ZRANGE WITHSCORES} or {@code LRANGE}. */
  ReplyPattern toPattern() {
    return type.equals("set")
        ? new Members(elements)
        : new ReplyPattern.Elements(elements.stream().map(this::createElementPattern).toList());
  }

  private ReplyPattern createElementPattern(String element) {
    if (type.equals(StreamModel.TYPE)) {
      return StreamModel.createEntryPattern(element);
    }
    Long score = scores.get(element);
    return score == null
        ? ReplyPattern.ofText(element)
        : ReplyPattern.ofElements(
            ReplyPattern.ofText(element),
            new ReplyPattern.Exact(Reply.float64(score.doubleValue())));
  }
}
