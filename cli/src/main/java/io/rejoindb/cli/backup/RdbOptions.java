package io.rejoindb.cli.backup;

import io.rejoindb.backup.export.RdbConverter;
import io.rejoindb.backup.export.RdbFile;
import io.rejoindb.backup.export.RdbSource;
import io.rejoindb.commands.namespace.Namespace;
import io.rejoindb.config.ConfigException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How {@code import} treats the snapshot files of Valkey and Redis. */
final class RdbOptions {
  @Option(
      names = "--dry-run",
      description =
          "Only check RDB files, and list what does not fit. Exits with 1 if there is any.")
  boolean isDryRun;

  @Option(
      names = "--skip-unsupported",
      description = "Import an RDB file without the keys that do not fit, instead of refusing it.")
  boolean skipsUnsupported;

  @Option(
      names = "--namespace",
      paramLabel = "NAME",
      description =
          "Store the keys of RDB files, from all their databases, for a gateway with this namespace.")
  @Nullable String namespaceName;

  /** Returns a converter for each RDB file among {@code inputs}. */
  Map<Path, RdbConverter> createConverters(List<RdbSource> inputs, Consumer<String> progress)
      throws IOException {
    Map<Path, RdbConverter> converters = new LinkedHashMap<>();
    for (RdbSource input : inputs) {
      Path path = input.file();
      if (RdbFile.isRdbFile(path)) {
        converters.put(path, new RdbConverter(input, parseNamespace(), progress));
      } else if (isDryRun || skipsUnsupported || namespaceName != null) {
        throw new ConfigException(
            path + " is no RDB file, but --dry-run, --skip-unsupported and --namespace need one");
      }
    }
    return converters;
  }

  private @Nullable Namespace parseNamespace() {
    try {
      return namespaceName == null ? null : Namespace.parse(namespaceName);
    } catch (IllegalArgumentException invalid) {
      throw new ConfigException("--namespace: " + invalid.getMessage(), invalid);
    }
  }
}
