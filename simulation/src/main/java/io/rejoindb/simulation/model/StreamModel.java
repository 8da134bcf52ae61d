package io.rejoindb.simulation.model;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The commands on the entries of a stream. Each entry has the id {@code 1-n} and one field. */
final class StreamModel {
  static final String TYPE = "stream";
  static final Set<String> NAMES = Set.of("XADD", "XDEL", "XTRIM", "XLEN", "XRANGE");

  /** Stands among the scores for the number of entries that were ever added. */
  private static final String ADDED_COUNT = "";

  private StreamModel() {}

  static ReplyPattern executeCommand(ModelExecution model, String name, List<String> words) {
    String key = words.get(1);
    ModelCollection original = ModelCollection.findOrCreate(model, key, TYPE);
    List<String> entries = new ArrayList<>(original.elements());
    long addedCount = original.scores().getOrDefault(ADDED_COUNT, 0L);
    switch (name) {
      case "XLEN" -> {
        return ReplyPattern.ofInteger(entries.size());
      }
      case "XRANGE" -> {
        return original.toPattern();
      }
      case "XADD" -> entries.add("1-" + addedCount++ + " field " + words.getLast());
      case "XDEL" -> entries.removeIf(entry -> entry.startsWith(words.get(2) + " "));
      default -> {}
    }
    if (words.get(2).equals("MAXLEN")) {
      entries.subList(0, Math.max(0, entries.size() - Integer.parseInt(words.get(3)))).clear();
    }
    if (name.equals("XADD") || !entries.equals(original.elements())) {
      model.putRecord(
          key,
          null,
          Map.of(),
          new ModelCollection(TYPE, entries, Map.of(ADDED_COUNT, addedCount)),
          model.findExpiryTime(key));
    }
    return name.equals("XADD")
        ? ReplyPattern.ofText("1-" + (addedCount - 1))
        : ReplyPattern.ofInteger(original.elements().size() - entries.size());
  }

  static ReplyPattern createEntryPattern(String entry) {
    String[] words = entry.split(" ", -1);
    return ReplyPattern.ofElements(
        ReplyPattern.ofText(words[0]),
        ReplyPattern.ofElements(ReplyPattern.ofText(words[1]), ReplyPattern.ofText(words[2])));
  }
}
