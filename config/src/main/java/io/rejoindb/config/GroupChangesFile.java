package io.rejoindb.config;

import io.rejoindb.consensus.model.GroupId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** The {@link GroupChanges} beside {@code cluster.toml}. A cluster without any has no such file. */
final class GroupChangesFile {
  static final String FILE_NAME = "group-changes";

  private static final List<String> FORMAT_FIELDS = List.of("format", "1");

  private GroupChangesFile() {}

  /** Returns {@code initialLayout} with the changes in {@code file}. */
  static ClusterLayout readLayout(Path file, ClusterLayout initialLayout) {
    if (Files.notExists(file)) {
      return initialLayout;
    }
    List<TextFiles.Row> rows = TextFiles.splitRows(TextFiles.readText(file));
    if (rows.isEmpty() || !rows.getFirst().fields().equals(FORMAT_FIELDS)) {
      throw new ConfigException(file + ": expected \"format 1\" in the first line");
    }
    ClusterLayout layout = initialLayout;
    for (TextFiles.Row row : rows.subList(1, rows.size())) {
      try {
        layout = applyLine(layout, String.join(" ", row.fields()));
      } catch (IllegalArgumentException e) {
        throw ConfigException.atLine(file, row.lineNumber(), String.valueOf(e.getMessage()));
      }
    }
    return layout;
  }

  static void writeLayout(Path file, ClusterLayout layout) throws IOException {
    List<String> lines = new ArrayList<>();
    lines.add(String.join(" ", FORMAT_FIELDS) + " # Written by add-groups and remove-group.");
    layout.getBatches().stream().skip(1).forEach(batch -> lines.add("add " + batch));
    layout.changes().removedGroups().stream()
        .sorted()
        .forEach(group -> lines.add("remove " + group));
    TextFiles.replaceFile(file, String.join("\n", lines) + "\n", TextFiles.WORLD_READABLE);
  }

  private static ClusterLayout applyLine(ClusterLayout layout, String line) {
    int nextId = layout.getGroupIdLimit();
    var matcher = Pattern.compile("(remove |add " + nextId + "-)([0-9]{1,5})").matcher(line);
    if (!matcher.matches()) {
      throw new IllegalArgumentException(
          "with groups = %d in %s, expected \"add %d-LAST\" or \"remove GROUP\", but got \"%s\""
              .formatted(layout.initialGroupCount(), ClusterConfig.FILE_NAME, nextId, line));
    }
    int id = Integer.parseInt(matcher.group(2));
    return line.startsWith("add")
        ? layout.withAddedGroups(id + 1 - nextId)
        : layout.withoutGroup(new GroupId(id));
  }
}
