package io.rejoindb.cli.backup;

import io.rejoindb.backup.archiver.GroupArchiver;
import io.rejoindb.backup.live.ClusterArchiver;
import io.rejoindb.cli.options.ClusterOptions;
import io.rejoindb.consensus.model.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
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

  @Option(
      names = "--metrics",
      paramLabel = "HOST:PORT",
      description = "Serve Prometheus metrics at this address, in plain HTTP.")
  @Nullable Address metricsAddress;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (metricsAddress == null) {
      archiveCluster(_ -> {});
    } else {
      try (ArchiveMetricsServer server = new ArchiveMetricsServer(metricsAddress)) {
        archiveCluster(server::addArchiver);
      }
    }
    return 0;
  }

  private void archiveCluster(Consumer<GroupArchiver> onGroupAdded)
      throws IOException, InterruptedException {
    ClusterArchiver.archiveCluster(
        cluster::openClient,
        directory,
        copy.createOptions(line ->
            spec.commandLine()
                .getErr()
                .println(Instant.now().truncatedTo(ChronoUnit.SECONDS) + " " + line)),
        onGroupAdded);
  }
}
