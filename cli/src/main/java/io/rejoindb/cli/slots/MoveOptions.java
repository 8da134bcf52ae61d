package io.rejoindb.cli.slots;

import io.rejoindb.admin.AdminClient;
import io.rejoindb.admin.slots.MovePlan;
import io.rejoindb.admin.slots.MovePlanner;
import io.rejoindb.admin.slots.MoveRunner;
import io.rejoindb.admin.slots.PlannedMove;
import io.rejoindb.admin.status.StatusText;
import io.rejoindb.cli.options.PositiveIntegerConverter;
import io.rejoindb.cli.options.ReportOptions;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Option;

/** The options of the commands that move slots. */
final class MoveOptions {
  /** How long a command waits for leaders before it has started anything. */
  static final Duration LEADER_TIMEOUT = Duration.ofMinutes(1);

  @Option(names = "--dry-run", description = "Only print the plan.")
  boolean isDryRun;

  @Option(
      names = "--parallel",
      paramLabel = "N",
      converter = PositiveIntegerConverter.class,
      description = "Moves at once, with one per group (default: ${DEFAULT-VALUE}).")
  int maxRunningCount = 32;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      description = "How long to wait for the moves; running ones then continue (default: 24h).")
  Duration timeout = Duration.ofDays(1);

  static MovePlanner createPlanner(AdminClient client, ReportOptions report) {
    return new MovePlanner(client, () -> report.createPoller(LEADER_TIMEOUT));
  }

  void executePlan(AdminClient client, MovePlan plan, ReportOptions report) {
    if (isDryRun || plan.moves().isEmpty()) {
      report.printReport(plan, plan.toText());
      return;
    }
    report.printProgress(plan.toText());
    runMoves(client, plan.moves(), report);
    report.printReport(
        plan, "Completed " + StatusText.formatCount(plan.moves().size(), "move") + ".");
  }

  void runMoves(AdminClient client, List<PlannedMove> moves, ReportOptions report) {
    new MoveRunner(client, maxRunningCount, report::printProgress)
        .runMoves(moves, report.createPoller(timeout));
  }
}
