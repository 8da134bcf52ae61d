package io.rejoindb.cli.backup;

import static java.util.Objects.requireNonNullElse;

import io.rejoindb.backup.restore.BackupSource;
import io.rejoindb.backup.restore.ClusterRestore;
import io.rejoindb.cli.options.BasePortOption;
import io.rejoindb.cli.options.PositiveIntegerConverter;
import io.rejoindb.cli.options.ReportOptions;
import io.rejoindb.config.ClusterConfig;
import io.rejoindb.config.PortableSettings;
import io.rejoindb.consensus.model.ClusterId;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code rejoindb restore}. */
@Command(
    name = "restore",
    description = {
      "Create a cluster with a new identity from a backup and its archive.",
      "Writes a configuration, and a volume for each data member in DIRECTORY/volumes. Start every member on its volume, and witnesses on empty ones; do not run init."
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class RestoreCommand implements Callable<Integer> {
  private record Restored(
      ClusterId clusterId,
      String state,
      String configFile,
      @Nullable String volumesDirectory,
      boolean hasOriginalSettings) {}

  @Mixin ReportOptions report;

  @Mixin RestorePointOptions point;

  @Option(
      names = "--no-volumes",
      description = "Write only the configuration, for restore-volume on each machine.")
  boolean skipsVolumes;

  @Option(
      names = "--directory",
      required = true,
      paramLabel = "DIRECTORY",
      description = "The new cluster's directory. It must not exist.")
  Path directory;

  @Option(
      names = "--name",
      paramLabel = "NAME",
      description = "The new cluster's name (default: the original's).")
  @Nullable String name;

  @Option(
      names = "--settings-from",
      paramLabel = "FILE",
      description = "A cluster.toml whose settings replace those of the backup.")
  @Nullable Path settingsFile;

  @Option(
      names = "--parallel",
      converter = PositiveIntegerConverter.class,
      defaultValue = "4",
      paramLabel = "COUNT",
      description = "How many groups to restore at once (default: ${DEFAULT-VALUE}).")
  int parallelism;

  @Mixin BasePortOption basePort;

  @Override
  public Integer call() throws IOException {
    PortableSettings settings =
        settingsFile == null ? null : PortableSettings.copyFrom(ClusterConfig.load(settingsFile));
    ClusterRestore.Options options =
        new ClusterRestore.Options(
            name, settings, basePort.value, !skipsVolumes, parallelism, report::printProgress);
    ClusterRestore.Result result;
    try (BackupSource backups = point.openSource()) {
      result = ClusterRestore.restoreCluster(point.selectPoint(backups), directory, options);
    }
    Restored restored =
        new Restored(
            result.config().getClusterId(),
            result.point().describeState(),
            result.config().getFile().toString(),
            skipsVolumes ? null : directory.resolve(ClusterRestore.VOLUMES_DIRECTORY).toString(),
            result.hasOriginalSettings());
    report.printReport(
        restored,
        "Restored %s as cluster %s.%nConfiguration: %s%nVolumes: %s%n%s%nStart every member on its volume. Do not run init."
            .formatted(
                restored.state(),
                restored.clusterId(),
                restored.configFile(),
                requireNonNullElse(
                    restored.volumesDirectory(), "run restore-volume for each data member"),
                describeSettings(result)));
    return 0;
  }

  private static String describeSettings(ClusterRestore.Result result) {
    if (!result.hasOriginalSettings()) {
      return "The backup has no settings, so the cluster is on loopback, requires authentication and"
          + " has no TLS. To keep the original's settings, restore with --settings-from.";
    }
    return "The settings are the original's."
        + result
            .config()
            .findTlsFiles()
            .map(files ->
                " TLS is on, so each process needs %s, %s and %s."
                    .formatted(files.certificateFile(), files.privateKeyFile(), files.caFile()))
            .orElse("");
  }
}
