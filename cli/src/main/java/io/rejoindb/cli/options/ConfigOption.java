package io.rejoindb.cli.options;

import io.rejoindb.config.ClusterConfig;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** {@code --config}, where it is required. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class ConfigOption {
  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The cluster.toml.")
  public Path file;

  public ClusterConfig loadConfig() {
    return ClusterConfig.load(file);
  }
}
