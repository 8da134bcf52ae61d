package io.rejoindb.backup.export;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * What an import of an RDB file would write.
 *
 * @param keyCountsByType the keys that fit, by the name of their type
 * @param staleKeyCount the omitted keys of slots that the source does not own
 * @param problems why the first of the {@code problemCount} other keys and function libraries do
 *     not fit
 */
public record RdbSurvey(
    String file,
    Map<String, Long> keyCountsByType,
    long staleKeyCount,
    long problemCount,
    List<String> problems) {
  public String toText() {
    String counts =
        keyCountsByType.entrySet().stream()
            .map(entry -> entry.getKey() + " " + entry.getValue())
            .collect(Collectors.joining(", "));
    return "%s: keys that fit: %s. Unsupported: %d.\n"
            .formatted(file, counts.isEmpty() ? "none" : counts, problemCount)
        + (staleKeyCount == 0
            ? ""
            : "  Omitted %d stale keys of slots that another primary owns.\n"
                .formatted(staleKeyCount))
        + problems.stream().map(problem -> "  " + problem + "\n").collect(Collectors.joining())
        + (problemCount > problems.size() ? "  ...\n" : "");
  }
}
