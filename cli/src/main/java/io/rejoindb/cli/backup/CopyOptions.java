package io.rejoindb.cli.backup;

import io.rejoindb.backup.live.ClusterBackup;
import io.rejoindb.cli.options.PositiveIntegerConverter;
import java.time.Duration;
import java.util.function.Consumer;
import picocli.CommandLine.Option;

/** How {@code backup}, {@code archive} and {@code export} copy checkpoints. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class CopyOptions {
  @Option(
      names = "--parallel",
      converter = PositiveIntegerConverter.class,
      defaultValue = "4",
      paramLabel = "COUNT",
      description = "How many groups to copy at once (default: ${DEFAULT-VALUE}).")
  int parallelism;

  @Option(
      names = "--rate",
      converter = PositiveIntegerConverter.class,
      defaultValue = "200",
      paramLabel = "MIB",
      description = "The most MiB per second to copy from one group (default: ${DEFAULT-VALUE}).")
  int mebibytesPerSecond;

  @Option(
      names = "--timeout",
      defaultValue = "10m",
      paramLabel = "DURATION",
      description = "How long to retry a group (default: ${DEFAULT-VALUE}).")
  Duration timeout;

  ClusterBackup.Options createOptions(Consumer<String> progress) {
    return new ClusterBackup.Options(
        parallelism, (long) mebibytesPerSecond << 20, timeout, progress);
  }
}
