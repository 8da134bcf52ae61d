package io.rejoindb.cli.slots;

import io.rejoindb.admin.AdminClient;
import io.rejoindb.admin.operation.GroupRemover;
import io.rejoindb.admin.status.StatusText;
import io.rejoindb.cli.options.ClusterOptions;
import io.rejoindb.cli.options.ReportOptions;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code rejoindb remove-group}. */
@Command(
    name = "remove-group",
    description = "Take a group that owns no slot out of the configuration.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class RemoveGroupCommand implements Callable<Integer> {
  @Mixin ClusterOptions cluster;
  @Mixin ReportOptions report;

  record Result(GroupId group, List<MemberName> processes) {}

  @Option(names = "--group", required = true, paramLabel = "ID", description = "The group.")
  GroupId group;

  @Override
  public Integer call() throws IOException {
    AdminClient client = cluster.openClient();
    ClusterOptions.checkGroups(client, List.of(group));
    List<MemberName> names =
        GroupRemover.removeGroup(client, group, report.createPoller(MoveOptions.LEADER_TIMEOUT));
    report.printReport(
        new Result(group, names),
        "Removed group %s. Copy %s to every machine, run assign-slots, and stop %s."
            .formatted(
                group, client.getConfig().getGroupChangesFile(), StatusText.formatNames(names)));
    return 0;
  }
}
