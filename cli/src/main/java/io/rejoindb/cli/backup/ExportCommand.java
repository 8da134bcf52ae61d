package io.rejoindb.cli.backup;

import io.rejoindb.admin.AdminClient;
import io.rejoindb.admin.status.StatusText;
import io.rejoindb.backup.export.RecordExport;
import io.rejoindb.backup.restore.BackupSource;
import io.rejoindb.cli.options.ClusterOptions;
import io.rejoindb.cli.options.ReportOptions;
import io.rejoindb.config.ClusterConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code rejoindb export}. */
@Command(
    name = "export",
    description = {
      "Write the records of a live cluster or of a backup as JSON lines, from one state of each group.",
      "Run it again to resume after an interruption."
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class ExportCommand implements Callable<Integer> {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

  static final class Source {
    @Option(
        names = "--config",
        required = true,
        paramLabel = "FILE",
        description = "The cluster.toml of a live cluster.")
    Path configFile;

    @ArgGroup(exclusive = false)
    @Nullable RestorePointOptions point;
  }

  @ArgGroup(multiplicity = "1")
  Source source;

  @Mixin SelectionOptions selection;
  @Mixin CopyOptions copy;
  @Mixin ReportOptions report;

  @Option(
      names = "--directory",
      required = true,
      paramLabel = "DIRECTORY",
      description = "The directory to create, with a file for each group.")
  Path directory;

  @Override
  public Integer call() throws IOException {
    RecordExport export =
        new RecordExport(
            directory, selection.createSelection(), copy.createOptions(report::printProgress));
    Set<String> fileNames;
    if (source.point != null) {
      try (BackupSource backups = source.point.openSource()) {
        fileNames = export.exportPoint(source.point.selectPoint(backups));
      }
    } else {
      AdminClient admin =
          AdminClient.open(ClusterConfig.load(source.configFile), null, REQUEST_TIMEOUT);
      var _ = ClusterOptions.checkGroups(admin, selection.groups);
      fileNames = export.exportCluster(admin);
    }
    report.printReport(
        Map.of("files", fileNames),
        "Exported %s to %s."
            .formatted(StatusText.formatCount(fileNames.size(), "group"), directory));
    return 0;
  }
}
