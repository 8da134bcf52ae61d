package io.rejoindb.simulation.gateway;

import io.rejoindb.resp.Reply;
import io.rejoindb.simulation.kernel.SeededRandom;
import io.rejoindb.simulation.kernel.Violation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A random query, and its meaning, which shares no code with the indexes.
 *
 * @param tags of which field {@code labels} must have one; empty for no condition
 * @param minDue null for no condition on field {@code due}
 * @param sortField null for the order of the keys
 */
record ModelQuery(
    List<String> tags,
    @Nullable Integer minDue,
    int maxDue,
    @Nullable String sortField,
    boolean isDescending,
    int limit,
    boolean isCounted) {
  static final List<String> TAGS = List.of("a", "ab", "b", "c");
  static final int MAX_DUE = 9;

  private record Hit(String key, Map<String, String> fields) {}

  static ModelQuery draw(SeededRandom random) {
    int sortChoice = random.nextInt(4);
    return new ModelQuery(
        Stream.generate(() -> random.drawElement(TAGS)).limit(random.nextInt(3)).toList(),
        random.nextBoolean() ? random.nextInt(-MAX_DUE, 2) : null,
        random.nextInt(-1, MAX_DUE + 1),
        sortChoice == 0 ? null : sortChoice == 1 ? "labels" : "due",
        sortChoice > 0 && random.nextBoolean(),
        random.drawElement(List.of(1, 3, 1000, 1000)),
        random.nextBoolean());
  }

  String[] toWords(String indexName) {
    String text =
        (tags.isEmpty() ? "* " : "@labels:{" + String.join("|", tags) + "} ")
            + (minDue == null ? "" : "@due:[" + minDue + " (" + maxDue + "]");
    List<String> words = new ArrayList<>(List.of("FT.SEARCH", indexName, text));
    if (sortField != null) {
      Collections.addAll(words, "SORTBY", sortField, isDescending ? "DESC" : "ASC");
    }
    Collections.addAll(words, "LIMIT", "0", "" + limit, isCounted ? "WITHCOUNT" : "WITHOUTCOUNT");
    return words.toArray(String[]::new);
  }

  /** Checks the RESP2 {@code reply} to this query, which was sent at {@code startTime}. */
  void checkReply(Reply reply, SortedMap<String, HashHistory> histories, long startTime) {
    List<Reply> elements = ((Reply.Array) reply).elements();
    List<Hit> hits = new ArrayList<>();
    for (int index = 1; index < elements.size(); index += 2) {
      Hit hit = new Hit(readText(elements.get(index)), readFields(elements.get(index + 1)));
      HashHistory history = histories.get(hit.key);
      require(
          history != null
              && history.listStatesSince(startTime).contains(hit.fields)
              && matches(hit.fields),
          "QueriesReturnOnlyMatches",
          hit.key);
      require(hits.isEmpty() || precedes(hits.getLast(), hit), "QueriesAreSorted", hit.key);
      hits.add(hit);
    }
    Set<String> returnedKeys = hits.stream().map(Hit::key).collect(Collectors.toSet());
    int minCount = 0;
    int maxCount = 0;
    for (HashHistory history : histories.values()) {
      List<Map<String, String>> states = history.listStatesSince(startTime);
      boolean alwaysMatches = states.stream().allMatch(this::matches);
      minCount += alwaysMatches ? 1 : 0;
      maxCount += states.stream().anyMatch(this::matches) ? 1 : 0;
      require(
          !alwaysMatches
              || returnedKeys.contains(history.getKey())
              || (hits.size() == limit
                  && states.stream()
                      .anyMatch(
                          state -> precedes(hits.getLast(), new Hit(history.getKey(), state)))),
          "QueriesOmitNothing",
          history.getKey());
    }
    long total = ((Reply.Int) elements.getFirst()).value();
    require(
        hits.size() == Math.min(limit, total)
            && (isCounted ? total >= minCount && total <= maxCount : total == hits.size()),
        "QueriesCountEachMatchOnce",
        "the total " + total);
  }

  private void require(boolean holds, String invariant, String subject) {
    if (!holds) {
      throw new Violation(invariant, this + " is wrong about " + subject);
    }
  }

  private boolean matches(Map<String, String> fields) {
    Integer due = findDue(fields);
    return !fields.isEmpty()
        && (tags.isEmpty() || listLabels(fields).stream().anyMatch(tags::contains))
        && (minDue == null || (due != null && due >= minDue && due < maxDue));
  }

  private boolean precedes(Hit first, Hit second) {
    String firstValue = findSortValue(first.fields);
    String secondValue = findSortValue(second.fields);
    if ((firstValue == null) != (secondValue == null)) {
      return secondValue == null;
    }
    int order = (firstValue + " " + first.key).compareTo(secondValue + " " + second.key);
    return isDescending ? order > 0 : order < 0;
  }

  private @Nullable String findSortValue(Map<String, String> fields) {
    Integer due = findDue(fields);
    if ("due".equals(sortField)) {
      return due == null ? null : String.valueOf(500 + due);
    }
    return sortField == null ? null : listLabels(fields).stream().sorted().findFirst().orElse(null);
  }

  private static List<String> listLabels(Map<String, String> fields) {
    return Stream.of(fields.getOrDefault("labels", "").split(",", -1))
        .map(label -> label.strip().toLowerCase(Locale.ROOT))
        .filter(label -> !label.isEmpty())
        .toList();
  }

  private static @Nullable Integer findDue(Map<String, String> fields) {
    String text = fields.getOrDefault("due", "");
    return text.matches("-?\\d+") ? Integer.valueOf(text) : null;
  }

  private static Map<String, String> readFields(Reply reply) {
    List<Reply> words = ((Reply.Array) reply).elements();
    Map<String, String> fields = new HashMap<>();
    for (int index = 0; index < words.size(); index += 2) {
      fields.put(readText(words.get(index)), readText(words.get(index + 1)));
    }
    return fields;
  }

  private static String readText(Reply reply) {
    return ((Reply.Bulk) reply).toText();
  }
}
