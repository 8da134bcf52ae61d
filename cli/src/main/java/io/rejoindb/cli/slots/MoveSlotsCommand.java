package io.rejoindb.cli.slots;

import io.rejoindb.admin.AdminClient;
import io.rejoindb.cli.options.ClusterOptions;
import io.rejoindb.cli.options.ReportOptions;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupId;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code rejoindb move-slots}. */
@Command(
    name = "move-slots",
    description = {
      "Move slots to a group while they are in use.",
      "A move that has started continues if this command is interrupted."
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class MoveSlotsCommand implements Callable<Integer> {
  @Mixin ClusterOptions cluster;
  @Mixin ReportOptions report;
  @Mixin MoveOptions moveOptions;

  @Option(
      names = "--slots",
      required = true,
      paramLabel = "RANGES",
      description = "For example 0-99,200.")
  SlotSet slots;

  @Option(names = "--to", required = true, paramLabel = "ID", description = "The target group.")
  GroupId target;

  @Override
  public Integer call() {
    AdminClient client = cluster.openClient();
    ClusterOptions.checkGroups(client, "--to", List.of(target));
    moveOptions.executePlan(
        client, MoveOptions.createPlanner(client, report).planMove(slots, target), report);
    return 0;
  }
}
