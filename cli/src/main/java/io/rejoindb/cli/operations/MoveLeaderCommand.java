package io.rejoindb.cli.operations;

import io.rejoindb.admin.AdminClient;
import io.rejoindb.admin.operation.LeaderMover;
import io.rejoindb.cli.options.ClusterOptions;
import io.rejoindb.cli.options.ReportOptions;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code rejoindb move-leader}. */
@Command(name = "move-leader", description = "Make a proven voter the leader of its group.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class MoveLeaderCommand implements Callable<Integer> {
  record Result(GroupId group, MemberName leader) {}

  @Mixin ClusterOptions cluster;
  @Mixin ReportOptions report;

  @Parameters(paramLabel = "NAME", description = "The new leader.")
  MemberName target;

  @Option(
      names = "--timeout",
      defaultValue = "30s",
      paramLabel = "DURATION",
      description = "How long to try (default: ${DEFAULT-VALUE}).")
  Duration timeout;

  @Override
  public Integer call() {
    AdminClient client = cluster.openClient();
    MemberName leader = new LeaderMover(client).moveLeaderTo(target, report.createPoller(timeout));
    GroupId group = client.getGroupOf(leader);
    report.printReport(new Result(group, leader), leader + " leads group " + group + ".");
    return 0;
  }
}
