package io.rejoindb.cli.operations;

import io.rejoindb.admin.status.StopSafety;
import io.rejoindb.cli.options.ClusterOptions;
import io.rejoindb.cli.options.ReportOptions;
import io.rejoindb.consensus.model.MemberName;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code rejoindb safe-to-stop}. */
@Command(
    name = "safe-to-stop",
    description = {
      "Exit with 0 if the named processes can be stopped now, else with 1.",
      "Safe means that each of their groups keeps its quorum and a spare voter. The answer reserves nothing: stop one member of a group at a time."
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class SafeToStopCommand implements Callable<Integer> {
  @Mixin ClusterOptions cluster;
  @Mixin ReportOptions report;

  @Parameters(
      arity = "1..*",
      paramLabel = "NAME",
      description = "Replicas or witnesses that would stop together.")
  List<MemberName> names;

  @Override
  public Integer call() {
    StopSafety safety = cluster.openClient().checkSafeToStop(Set.copyOf(names));
    report.printReport(safety, formatSafety(safety));
    return safety.safe() ? 0 : 1;
  }

  static String formatSafety(StopSafety safety) {
    return (safety.safe() ? "Safe to stop: " : "NOT safe to stop: ") + safety.reason() + ".";
  }
}
