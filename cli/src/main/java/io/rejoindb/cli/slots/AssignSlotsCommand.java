package io.rejoindb.cli.slots;

import io.rejoindb.admin.AdminClient;
import io.rejoindb.admin.slots.AssignmentReport;
import io.rejoindb.admin.slots.SlotAssigner;
import io.rejoindb.cli.options.ClusterOptions;
import io.rejoindb.cli.options.ReportOptions;
import io.rejoindb.consensus.model.GroupId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code rejoindb assign-slots}. */
@Command(
    name = "assign-slots",
    description = {
      "Give each slot one owner, and let recovered groups serve. Every group needs a leader.",
      "force-recover, remove-group and the first move do this themselves. Run it if one of them was interrupted. A group that serves keeps its slots, and undecided moves are aborted."
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class AssignSlotsCommand implements Callable<Integer> {
  @Mixin ClusterOptions cluster;
  @Mixin ReportOptions report;

  @Option(
      names = "--discard-copy",
      paramLabel = "ID",
      description =
          "DELETE this group's rows of the slots of which another group has a copy too. Only if the command asks for it. Repeatable.")
  List<GroupId> discardingGroups = new ArrayList<>();

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      description = "How long to wait for the groups (default: 1m).")
  Duration timeout = MoveOptions.LEADER_TIMEOUT;

  @Override
  public Integer call() {
    AdminClient client = cluster.openClient();
    ClusterOptions.checkGroups(client, "--discard-copy", discardingGroups);
    AssignmentReport result =
        SlotAssigner.assignSlots(
            client, List.of(), Set.copyOf(discardingGroups), report.createPoller(timeout));
    report.printReport(result, result.toText());
    return 0;
  }
}
