package io.rejoindb.cli;

import io.rejoindb.config.ClusterConfig;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** {@code --config}, where it is required. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class ConfigOption {
  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The cluster.toml.")
  Path file;

  ClusterConfig loadConfig() {
    return ClusterConfig.load(file);
  }
}
