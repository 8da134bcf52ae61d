package io.rejoindb.cli.backup;

import io.prometheus.metrics.model.snapshots.Labels;
import io.rejoindb.backup.archiver.ArchiveState;
import io.rejoindb.backup.archiver.GroupArchiver;
import io.rejoindb.backup.live.ClusterArchiver;
import io.rejoindb.cli.options.ClusterOptions;
import io.rejoindb.cli.options.MetricsOption;
import io.rejoindb.http.MetricSet;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code rejoindb archive}. */
@Command(
    name = "archive",
    description = {
      "Copy every committed change to the directory of the backups, until it is stopped.",
      "With the archive, a restore can take any time. Run it again to resume."
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class ArchiveCommand implements Callable<Integer> {
  @Spec CommandSpec spec;
  @Mixin ClusterOptions cluster;
  @Mixin CopyOptions copy;

  @Option(
      names = "--directory",
      required = true,
      paramLabel = "DIRECTORY",
      description = "The directory of this cluster's backups.")
  Path directory;

  @Mixin MetricsOption metrics;

  private final List<GroupArchiver> archivers = new CopyOnWriteArrayList<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (Closeable _ = metrics.startServer(this::collectMetrics)) {
      archiveCluster();
    }
    return 0;
  }

  private void collectMetrics(MetricSet samples) {
    for (GroupArchiver archiver : archivers) {
      ArchiveState state = archiver.getState();
      if (state != ArchiveState.Plain.REMOVED) {
        Labels labels = Labels.of("group", archiver.getGroup().toString());
        samples.addFlag(
            "archive_current",
            "1 if the group's archive is up to date and continues an intact backup.",
            labels,
            state == ArchiveState.Plain.CURRENT);
        samples.addGauge(
            "archive_lag_seconds",
            "Time since the synced archive last had every committed entry, or since the start.",
            labels,
            archiver.computeLag().toMillis() / 1e3);
      }
    }
  }

  private void archiveCluster() throws IOException, InterruptedException {
    ClusterArchiver.archiveCluster(
        cluster::openClient,
        directory,
        copy.createOptions(line ->
            spec.commandLine()
                .getErr()
                .println(Instant.now().truncatedTo(ChronoUnit.SECONDS) + " " + line)),
        archivers::add);
  }
}
