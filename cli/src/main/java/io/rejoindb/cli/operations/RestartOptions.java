package io.rejoindb.cli.operations;

import io.rejoindb.admin.AdminClient;
import io.rejoindb.admin.operation.RollingRestart;
import io.rejoindb.admin.status.MemberStatus;
import io.rejoindb.admin.status.StatusText;
import io.rejoindb.cli.options.PositiveIntegerConverter;
import io.rejoindb.cli.options.ReportOptions;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.GroupId;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import picocli.CommandLine.Option;

/** What {@code rolling-restart} and {@code drain} share. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class RestartOptions {
  @Option(
      names = "--parallel",
      converter = PositiveIntegerConverter.class,
      paramLabel = "N",
      description = "How many groups to work on at once (default: ${DEFAULT-VALUE}).")
  int parallelGroupCount = 20;

  @Option(
      names = "--timeout",
      defaultValue = "10m",
      paramLabel = "DURATION",
      description =
          "The limit for each step: a safe moment, the hook, the rejoin (default: ${DEFAULT-VALUE}).")
  Duration stepTimeout;

  /**
   * Restarts the members of {@code groups} that {@code filter} accepts, and returns the exit code.
   *
   * @param isTarget selects among the addresses of a member that has two processes
   */
  int restartMembers(
      AdminClient client,
      String hook,
      List<GroupId> groups,
      Predicate<MemberStatus> filter,
      Predicate<Address> isTarget,
      ReportOptions report) {
    RollingRestart.Result result =
        new RollingRestart(
                client,
                new ShellHook(hook, isTarget, stepTimeout),
                stepTimeout,
                report::printProgress)
            .run(groups, filter, parallelGroupCount);
    String failures =
        result.failures().stream()
            .map(failure -> "\nStopped at " + failure)
            .collect(Collectors.joining());
    report.printReport(
        result,
        "Restarted and rejoined: "
            + StatusText.formatCount(result.restarted().size(), "member")
            + "."
            + failures);
    return result.failures().isEmpty() ? 0 : 1;
  }
}
