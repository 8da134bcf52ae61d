package io.rejoindb.cli.backup;

import io.rejoindb.backup.export.RecordRestore;
import io.rejoindb.backup.export.RecordSelection;
import io.rejoindb.backup.export.WriteCounts;
import io.rejoindb.backup.point.RestorePoint;
import io.rejoindb.backup.repository.BackupManifest;
import io.rejoindb.backup.restore.BackupSource;
import io.rejoindb.cli.options.ReportOptions;
import io.rejoindb.client.RejoinClient;
import io.rejoindb.config.ClusterConfig;
import io.rejoindb.config.ConfigException;
import io.rejoindb.consensus.model.ClusterId;
import java.io.IOException;
import java.util.UUID;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code rejoindb restore-records}. */
@Command(
    name = "restore-records",
    description = {
      "Write records from a backup, or from any archived time, into a live cluster.",
      "By default it only adds the records that are missing."
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class RestoreRecordsCommand implements Callable<Integer> {
  @Mixin RestorePointOptions point;
  @Mixin SelectionOptions selection;
  @Mixin WriteOptions write;
  @Mixin WorkDirectoryOption workDirectory;
  @Mixin ReportOptions report;

  @Option(
      names = "--delete-others",
      description = "Delete the selected keys that did not exist then.")
  boolean deletesOthers;

  @Option(
      names = "--from-cluster",
      paramLabel = "ID",
      description =
          "The backup's cluster id. --overwrite and --delete-others need it if that is another cluster.")
  @Nullable UUID sourceClusterId;

  @Override
  public Integer call() throws IOException {
    ClusterConfig config = write.cluster.configOption.loadConfig();
    RecordSelection selectedRecords = selection.createSelection();
    try (BackupSource backups = point.openSource();
        RejoinClient client = write.connect(config)) {
      RestorePoint selectedPoint = point.selectPoint(backups);
      checkSourceCluster(selectedPoint, config.getClusterId());
      WriteCounts counts =
          new RecordRestore(
                  client,
                  deletesOthers ? write.cluster.openClient() : null,
                  selectedRecords,
                  write.createOptions(report::printProgress),
                  workDirectory.value)
              .restoreRecords(selectedPoint);
      report.printReport(counts, counts.toText());
      return 0;
    }
  }

  private void checkSourceCluster(RestorePoint selectedPoint, ClusterId liveId) {
    if (sourceClusterId == null && !write.overwrites && !deletesOthers) {
      return;
    }
    ClusterId expectedId = sourceClusterId == null ? liveId : new ClusterId(sourceClusterId);
    BackupManifest manifest = selectedPoint.manifest();
    if (!manifest.clusterId().equals(expectedId)) {
      throw new ConfigException(
          "%s is a backup of cluster %s (%s), not of %s; if that is intended, pass --from-cluster %2$s"
              .formatted(
                  selectedPoint.backupName(),
                  manifest.clusterId(),
                  manifest.layout().name(),
                  expectedId));
    }
  }
}
