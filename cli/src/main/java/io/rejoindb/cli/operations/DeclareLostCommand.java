package io.rejoindb.cli.operations;

import io.rejoindb.admin.AdminClient;
import io.rejoindb.admin.AdminException;
import io.rejoindb.admin.operation.LossDeclarer;
import io.rejoindb.admin.status.ClusterStatus;
import io.rejoindb.admin.status.GroupStatus;
import io.rejoindb.admin.status.StatusText;
import io.rejoindb.cli.options.ClusterOptions;
import io.rejoindb.cli.options.ReportOptions;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code rejoindb declare-lost}. */
@Command(
    name = "declare-lost",
    description = {
      "Declare that the volumes of members will not come back, so that recovery stops waiting. Each member is down, or runs on an empty volume.",
      "Each counts as a damaged volume: no write is lost while a majority of the group's volumes is intact. If a volume still exists, start the member on it instead."
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class DeclareLostCommand implements Callable<Integer> {
  private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(10);

  record Result(List<LossDeclarer.Outcome> declarations, List<GroupStatus> groups) {}

  @Mixin ClusterOptions cluster;
  @Mixin ReportOptions report;

  @Parameters(arity = "1..*", paramLabel = "NAME", description = "Data members, of any groups.")
  List<MemberName> names;

  @Override
  public Integer call() {
    AdminClient client = cluster.openClient();
    List<LossDeclarer.Outcome> outcomes = new LossDeclarer(client).declareLost(names);
    List<GroupId> groups =
        outcomes.stream()
            .filter(LossDeclarer.Outcome::succeeded)
            .map(LossDeclarer.Outcome::group)
            .distinct()
            .toList();
    List<GroupStatus> statuses = waitForRecovery(client, groups).groups();

    StringBuilder text = new StringBuilder();
    for (LossDeclarer.Outcome outcome : outcomes) {
      text.append(outcome.name())
          .append(outcome.succeeded() ? ": " : ": NOT declared lost: ")
          .append(outcome.detail())
          .append(".\n");
    }
    statuses.forEach(group -> text.append(StatusText.formatProblem(group)).append('\n'));
    report.printReport(new Result(outcomes, statuses), text.toString());
    return outcomes.stream().allMatch(LossDeclarer.Outcome::succeeded) ? 0 : 1;
  }

  /** A group may have other obstacles, so a timeout is not an error: the report shows them. */
  private ClusterStatus waitForRecovery(AdminClient client, List<GroupId> groups) {
    try {
      return client.waitUntil(
          groups, GroupStatus::hasLeader, report.createPoller(RECOVERY_TIMEOUT));
    } catch (AdminException timeout) {
      return client.getStatus(groups);
    }
  }
}
