package io.rejoindb.cli.operations;

import io.rejoindb.admin.AdminClient;
import io.rejoindb.admin.slots.CoverageCheck;
import io.rejoindb.admin.status.ClusterStatus;
import io.rejoindb.admin.status.StatusText;
import io.rejoindb.cli.options.ClusterOptions;
import io.rejoindb.cli.options.ReportOptions;
import io.rejoindb.config.Placement;
import io.rejoindb.config.Settings;
import io.rejoindb.consensus.model.GroupId;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code rejoindb status}. */
@Command(name = "status", description = "Show who is proven, who is not, why, and what to do.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class StatusCommand implements Callable<Integer> {
  @Mixin ClusterOptions cluster;
  @Mixin ReportOptions report;

  @Option(names = "--group", paramLabel = "ID", description = "Show only this group. Repeatable.")
  List<GroupId> groups = new ArrayList<>();

  @Option(
      names = "--machines",
      paramLabel = "FILE",
      description = "HOST ZONE lines, to check that no group depends on one zone.")
  @Nullable Path machineFile;

  @Option(names = "--all", description = "Show every group, and not only the worst.")
  boolean showAll;

  @Option(
      names = "--check",
      description =
          "Exit with 1 unless every group is fully healthy and safely placed, each slot has one owner, and no process reports a fault.")
  boolean check;

  @Override
  public Integer call() {
    AdminClient client = cluster.openClient();
    ClusterStatus status =
        client.getStatus(
            groups.isEmpty()
                ? client.getConfig().getLayout().getGroups()
                : ClusterOptions.checkGroups(client, groups),
            machineFile == null ? List.of() : Placement.readMachines(machineFile));
    report.printReport(
        status,
        StatusText.formatCluster(
                status, cluster.configOption.file.toString(), showAll || !groups.isEmpty())
            + StatusText.formatTokenWindowAdvice(
                status, client.getConfig().get(Settings.TOKEN_WINDOW)));
    if (check && status.isHealthy() && groups.isEmpty()) {
      CoverageCheck.requireExactCoverage(client);
    }
    return check && !status.isHealthy() ? 1 : 0;
  }
}
