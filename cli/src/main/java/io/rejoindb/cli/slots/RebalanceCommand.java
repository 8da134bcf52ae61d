package io.rejoindb.cli.slots;

import io.rejoindb.admin.AdminClient;
import io.rejoindb.admin.slots.MovePlanner;
import io.rejoindb.admin.slots.MoveRunner;
import io.rejoindb.admin.slots.PlannedMove;
import io.rejoindb.admin.slots.RebalanceGoal;
import io.rejoindb.admin.status.StatusText;
import io.rejoindb.cli.options.ClusterOptions;
import io.rejoindb.cli.options.PositiveIntegerConverter;
import io.rejoindb.cli.options.ReportOptions;
import io.rejoindb.config.ConfigException;
import io.rejoindb.config.Quantities;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code rejoindb rebalance}. */
@Command(
    name = "rebalance",
    description = {
      "Move slots until the groups have about the same measured load and size.",
      "After an interruption, run it again: it waits for the running moves and plans the rest."
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class RebalanceCommand implements Callable<Integer> {
  @Mixin ClusterOptions cluster;
  @Mixin ReportOptions report;
  @Mixin MoveOptions moveOptions;

  record AbortResult(int abortedMoveCount) {}

  @Option(
      names = "--empty-group",
      split = ",",
      paramLabel = "ID",
      description = "Move all slots out of these groups.")
  List<GroupId> emptiedGroups = new ArrayList<>();

  @Option(
      names = "--isolate-slot",
      split = ",",
      paramLabel = "SLOT",
      description = "Give each of these slots a group to itself.")
  List<Integer> isolatedSlots = new ArrayList<>();

  @Option(
      names = "--tolerance",
      paramLabel = "PERCENT",
      converter = PositiveIntegerConverter.class,
      description = "The accepted deviation from the mean (default: ${DEFAULT-VALUE}).")
  int tolerancePercent = (int) (100 * RebalanceGoal.DEFAULT.tolerance());

  @Option(
      names = "--sample-time",
      paramLabel = "DURATION",
      description = "How long to measure the load (default: 10s).")
  Duration sampleTime = Duration.ofSeconds(10);

  @Option(names = "--abort", description = "Abort all running moves. Finished ones stay.")
  boolean abortsMoves;

  @Override
  public Integer call() throws InterruptedException {
    AdminClient client = cluster.openClient();
    RebalanceGoal goal = createGoal(client);
    if (abortsMoves) {
      int moveCount =
          MoveRunner.abortMoves(client, report.createPoller(MoveOptions.LEADER_TIMEOUT));
      report.printReport(
          new AbortResult(moveCount), "Aborted " + StatusText.formatCount(moveCount, "move") + ".");
      return 0;
    }
    MovePlanner planner = MoveOptions.createPlanner(client, report);
    List<PlannedMove> runningMoves = planner.listRunningMoves();
    runningMoves.forEach(move -> report.printProgress("Running: " + move));
    if (!moveOptions.isDryRun) {
      moveOptions.runMoves(client, runningMoves, report);
    }
    report.printProgress("Measuring the load for " + Quantities.formatDuration(sampleTime) + ".");
    moveOptions.executePlan(client, planner.planRebalance(goal, sampleTime), report);
    return 0;
  }

  private RebalanceGoal createGoal(AdminClient client) {
    if (abortsMoves
        && (moveOptions.isDryRun || !emptiedGroups.isEmpty() || !isolatedSlots.isEmpty())) {
      throw new ConfigException("--abort excludes --dry-run, --empty-group and --isolate-slot");
    }
    if (isolatedSlots.stream().anyMatch(slot -> !SlotSet.ALL.contains(slot))) {
      throw new ConfigException(
          "--isolate-slot must be within " + SlotSet.ALL + ", but is " + isolatedSlots);
    }
    ClusterOptions.checkGroups(client, "--empty-group", emptiedGroups);
    return new RebalanceGoal(
        tolerancePercent / 100.0, Set.copyOf(emptiedGroups), Set.copyOf(isolatedSlots));
  }
}
