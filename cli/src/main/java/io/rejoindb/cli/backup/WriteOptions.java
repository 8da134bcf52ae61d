package io.rejoindb.cli.backup;

import io.rejoindb.backup.export.RecordWriter;
import io.rejoindb.cli.options.ClusterOptions;
import io.rejoindb.cli.options.PositiveIntegerConverter;
import io.rejoindb.client.RejoinClient;
import io.rejoindb.config.ClusterConfig;
import io.rejoindb.testbed.load.ClusterClients;
import java.time.Duration;
import java.util.function.Consumer;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** How {@code import} and {@code restore-records} write to a live cluster. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class WriteOptions {
  private static final Duration CALL_TIMEOUT = Duration.ofMinutes(2);

  @Mixin ClusterOptions cluster;

  @Option(
      names = "--overwrite",
      description = "Replace the records that exist, instead of keeping them.")
  boolean overwrites;

  @Option(
      names = "--parallel",
      converter = PositiveIntegerConverter.class,
      defaultValue = "4",
      paramLabel = "COUNT",
      description =
          "How many groups, or files of an export, to write at once (default: ${DEFAULT-VALUE}).")
  int parallelism;

  @Option(
      names = "--rate",
      converter = PositiveIntegerConverter.class,
      defaultValue = "10000",
      paramLabel = "COUNT",
      description =
          "The most records per second from one file or group; each 4 KiB count as another (default: ${DEFAULT-VALUE}).")
  int recordsPerSecond;

  RejoinClient connect(ClusterConfig config) {
    return ClusterClients.createBuilder(config, cluster.addressFile).timeout(CALL_TIMEOUT).build();
  }

  RecordWriter.Options createOptions(Consumer<String> progress) {
    return new RecordWriter.Options(overwrites, recordsPerSecond, parallelism, progress);
  }
}
