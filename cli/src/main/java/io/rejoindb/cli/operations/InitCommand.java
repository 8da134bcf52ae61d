package io.rejoindb.cli.operations;

import io.rejoindb.admin.operation.ClusterInitializer;
import io.rejoindb.admin.status.ClusterStatus;
import io.rejoindb.admin.status.StatusText;
import io.rejoindb.cli.options.ClusterOptions;
import io.rejoindb.cli.options.ReportOptions;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code rejoindb init}. */
@Command(
    name = "init",
    description = {
      "Create the groups of a new cluster, once.",
      "Waits for every replica. Can be run again after an interruption; after it has completed, it changes nothing and exits with 1."
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class InitCommand implements Callable<Integer> {
  @Mixin ClusterOptions cluster;
  @Mixin ReportOptions report;

  @Option(
      names = "--timeout",
      defaultValue = "10m",
      paramLabel = "DURATION",
      description = "How long to wait for the replicas (default: ${DEFAULT-VALUE}).")
  Duration timeout;

  @Override
  public Integer call() {
    ClusterStatus status =
        ClusterInitializer.initialize(cluster.openClient(), report.createPoller(timeout));
    report.printReport(
        status,
        "Initialized %s: %s available."
            .formatted(status.cluster(), StatusText.formatCount(status.groupCount(), "group")));
    return 0;
  }
}
