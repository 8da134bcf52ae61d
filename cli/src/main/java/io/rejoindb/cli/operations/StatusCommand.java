package io.rejoindb.cli.operations;

import io.rejoindb.admin.AdminClient;
import io.rejoindb.admin.slots.CoverageCheck;
import io.rejoindb.admin.status.ClusterStatus;
import io.rejoindb.admin.status.StatusText;
import io.rejoindb.cli.options.ClusterOptions;
import io.rejoindb.cli.options.ReportOptions;
import io.rejoindb.config.Settings;
import io.rejoindb.consensus.model.GroupId;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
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

  @Option(names = "--all", description = "Show every group, and not only the worst.")
  boolean showAll;

  @Option(
      names = "--check",
      description = "Exit with 1 unless every group is fully healthy, and each slot has one owner.")
  boolean check;

  @Override
  public Integer call() {
    AdminClient client = cluster.openClient();
    ClusterStatus status =
        groups.isEmpty()
            ? client.getStatus()
            : client.getStatus(ClusterOptions.checkGroups(client, groups));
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
