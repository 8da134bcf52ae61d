package io.rejoindb.cli.operations;

import io.rejoindb.admin.AdminClient;
import io.rejoindb.cli.options.ClusterOptions;
import io.rejoindb.cli.options.ReportOptions;
import io.rejoindb.consensus.model.GroupId;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code rejoindb rolling-restart}. */
@Command(
    name = "rolling-restart",
    description = {
      "Restart every process through a hook, without taking a group's last spare voter.",
      "Many groups at once, one member of a group at a time, leaders last, then the witnesses. Stops at the first failure."
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class RollingRestartCommand implements Callable<Integer> {
  @Mixin ClusterOptions cluster;
  @Mixin ReportOptions report;
  @Mixin RestartOptions restart;

  @Option(
      names = "--hook",
      required = true,
      paramLabel = "COMMAND",
      description = "A shell command that restarts one process. " + ShellHook.VARIABLES_HELP)
  String hook;

  @Option(
      names = "--group",
      paramLabel = "ID",
      description = "Restart only the replicas of this group. Repeatable.")
  List<GroupId> groups = new ArrayList<>();

  @Override
  public Integer call() {
    AdminClient client = cluster.openClient();
    return groups.isEmpty()
        ? restart.restartMembers(
            client, hook, client.getConfig().getLayout().getGroups(), _ -> true, _ -> true, report)
        : restart.restartMembers(
            client,
            hook,
            ClusterOptions.checkGroups(client, groups),
            member -> !member.witness(),
            _ -> true,
            report);
  }
}
