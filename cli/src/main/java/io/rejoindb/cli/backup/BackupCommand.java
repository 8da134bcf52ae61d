package io.rejoindb.cli.backup;

import io.rejoindb.admin.status.StatusText;
import io.rejoindb.backup.live.ClusterBackup;
import io.rejoindb.backup.repository.BackupManifest;
import io.rejoindb.cli.options.ClusterOptions;
import io.rejoindb.cli.options.ReportOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code rejoindb backup}. */
@Command(
    name = "backup",
    description = {
      "Back up a running cluster to a directory.",
      "Copies from followers, and only the files that the previous backup there lacks. Run it again to resume after an interruption."
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class BackupCommand implements Callable<Integer> {
  @Mixin ClusterOptions cluster;
  @Mixin ReportOptions report;

  @Option(
      names = "--directory",
      required = true,
      paramLabel = "DIRECTORY",
      description = "The directory of this cluster's backups.")
  Path directory;

  @Mixin CopyOptions copy;

  @Override
  public Integer call() throws IOException {
    ClusterBackup.Options options = copy.createOptions(report::printProgress);
    ClusterBackup.Result result =
        ClusterBackup.createBackup(cluster.openClient(), directory, options);
    BackupManifest manifest = result.manifest();
    report.printReport(
        result,
        "Wrote %s: %s, %,d bytes, of which %,d were transferred."
            .formatted(
                directory.resolve(result.name()),
                StatusText.formatCount(manifest.groups().size(), "group"),
                manifest.sumFileBytes(),
                manifest.sumTransferredBytes()));
    return 0;
  }
}
