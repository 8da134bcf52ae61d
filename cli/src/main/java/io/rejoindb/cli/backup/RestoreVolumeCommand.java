package io.rejoindb.cli.backup;

import io.rejoindb.backup.restore.BackupSource;
import io.rejoindb.backup.restore.MemberRestore;
import io.rejoindb.cli.options.ConfigOption;
import io.rejoindb.cli.options.ReportOptions;
import io.rejoindb.config.ClusterConfig;
import io.rejoindb.consensus.model.MemberName;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code rejoindb restore-volume}. */
@Command(
    name = "restore-volume",
    description = {
      "Create one member's volume, for a cluster from restore --no-volumes.",
      "Run it once for each data member, before its group first starts."
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class RestoreVolumeCommand implements Callable<Integer> {
  @Mixin ConfigOption configOption;
  @Mixin ReportOptions report;
  @Mixin WorkDirectoryOption workDirectory;

  @Option(
      names = "--backup",
      required = true,
      paramLabel = "DIRECTORY",
      description = "The directory of all backups. It needs the files of this member's group only.")
  Path backups;

  @Option(names = "--name", required = true, paramLabel = "NAME", description = "The member.")
  MemberName name;

  @Option(
      names = "--volume",
      required = true,
      paramLabel = "DIRECTORY",
      description = "Its volume, which must be empty.")
  Path volume;

  @Override
  public Integer call() throws IOException {
    ClusterConfig config = configOption.loadConfig();
    try (BackupSource source = BackupSource.open(backups)) {
      String state =
          MemberRestore.restoreVolume(config, source.getPoints(), name, volume, workDirectory.value)
              .describeState();
      report.printReport(Map.of("state", state), "Restored %s from %s.".formatted(name, state));
      return 0;
    }
  }
}
