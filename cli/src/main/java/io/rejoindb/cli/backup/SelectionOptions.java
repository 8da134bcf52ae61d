package io.rejoindb.cli.backup;

import static java.util.Objects.requireNonNullElse;

import io.rejoindb.backup.export.RecordSelection;
import io.rejoindb.config.ConfigException;
import io.rejoindb.consensus.model.GroupId;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** {@code --group} and {@code --prefix}. */
final class SelectionOptions {
  private static final char REPLACEMENT_CHARACTER = 0xFFFD;

  @Option(
      names = "--group",
      paramLabel = "ID",
      description = "Only the records that this group had. Repeatable.")
  List<GroupId> groups = new ArrayList<>();

  @Option(
      names = "--prefix",
      paramLabel = "TEXT",
      description = "Only the keys that start with this text.")
  @Nullable String prefix;

  RecordSelection createSelection() {
    // An unset shell variable must not widen a restore to the whole cluster.
    if ("".equals(prefix)) {
      throw new ConfigException("--prefix is empty; omit it to select all keys");
    }
    // The JVM replaces the bytes of an argument that the locale's encoding lacks.
    if (prefix != null && prefix.indexOf(REPLACEMENT_CHARACTER) >= 0) {
      throw new ConfigException(
          "--prefix is not valid %s; set LC_ALL to an installed locale with its encoding"
              .formatted(System.getProperty("native.encoding")));
    }
    return new RecordSelection(groups.stream().distinct().toList(), requireNonNullElse(prefix, ""));
  }
}
