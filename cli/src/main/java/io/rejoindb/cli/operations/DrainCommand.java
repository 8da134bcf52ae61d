package io.rejoindb.cli.operations;

import io.rejoindb.admin.AdminClient;
import io.rejoindb.admin.AdminException;
import io.rejoindb.admin.Parallel;
import io.rejoindb.admin.operation.HostMemberFinder;
import io.rejoindb.admin.operation.LeaderMover;
import io.rejoindb.admin.status.MemberStatus;
import io.rejoindb.admin.status.StatusText;
import io.rejoindb.admin.status.StopSafety;
import io.rejoindb.cli.options.ClusterOptions;
import io.rejoindb.cli.options.ReportOptions;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code rejoindb drain}. */
@Command(
    name = "drain",
    description = {
      "Move leaders, and with --hook all processes, off a machine.",
      "Without --hook, exits with 0 if the machine can then be stopped."
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class DrainCommand implements Callable<Integer> {
  @Mixin ClusterOptions cluster;
  @Mixin ReportOptions report;
  @Mixin RestartOptions restart;

  @Parameters(paramLabel = "HOST", description = "The machine, as the address file names it.")
  String host;

  @Option(
      names = "--hook",
      paramLabel = "COMMAND",
      description =
          "A shell command that restarts one process on another machine and publishes its address. "
              + ShellHook.VARIABLES_HELP)
  @Nullable String hook;

  @Override
  public Integer call() {
    AdminClient client = cluster.openClient();
    Set<MemberName> names =
        HostMemberFinder.findHostMembers(
            client,
            this::isOnHost,
            report.createPoller(restart.stepTimeout),
            knownNames -> moveLeaders(client, knownNames));
    if (names.isEmpty()) {
      throw new AdminException("no member has an address on " + host);
    }
    if (hook != null) {
      return restart.restartMembers(
          client, hook, client.getGroupsOf(names), this::isHostMember, this::isOnHost, report);
    }
    StopSafety safety = client.checkSafeToStop(names);
    report.printReport(
        safety, "No leader is on " + host + ". " + SafeToStopCommand.formatSafety(safety));
    return safety.safe() ? 0 : 1;
  }

  private void moveLeaders(AdminClient client, Set<MemberName> names) {
    List<GroupId> groups = client.getGroupsOf(names);
    report.printProgress(
        "Moving the leaders of " + StatusText.formatCount(groups.size(), "group") + " off " + host);
    LeaderMover mover = new LeaderMover(client);
    Parallel.map(
        groups,
        group ->
            mover.moveLeader(
                group, name -> !names.contains(name), report.createPoller(restart.stepTimeout)));
  }

  private boolean isHostMember(MemberStatus member) {
    return member.listAddresses().stream().anyMatch(this::isOnHost);
  }

  private boolean isOnHost(Address address) {
    // The address file brackets an IPv6 address, and an Address does not.
    return address.host().equalsIgnoreCase(host.strip().replaceFirst("^\\[(.*)]$", "$1"));
  }
}
