package io.rejoindb.cli.testbed;

import io.rejoindb.cli.options.ReportOptions;
import io.rejoindb.testbed.check.CheckResult;
import io.rejoindb.testbed.check.HistoryChecker;
import io.rejoindb.testbed.history.HistoryFormatException;
import io.rejoindb.testbed.report.JsonReports;
import io.rejoindb.testbed.report.TextReports;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code rejoindb check}. */
@Command(
    name = "check",
    description = "Check recorded histories for linearizability.",
    footer = "%nExits with 1 if there is a violation, and with 2 if a history is unusable.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class CheckCommand implements Callable<Integer> {
  @Mixin ReportOptions report;

  @Parameters(
      arity = "1..*",
      paramLabel = "HISTORY",
      description = "Files from 'bench --history'. Several are merged into one history.")
  List<Path> files;

  @Option(
      names = "--clock-skew",
      paramLabel = "DURATION",
      description = "The most by which the clocks of any two histories differ (default: 10ms).")
  Duration clockSkew = HistoryChecker.DEFAULT_CLOCK_SKEW;

  @Override
  public Integer call() throws IOException {
    CheckResult result;
    try {
      result = HistoryChecker.check(files, clockSkew);
    } catch (HistoryFormatException e) {
      report.printProgress("rejoindb: " + e.getMessage());
      return ExitCode.USAGE;
    } catch (NoSuchFileException e) {
      report.printProgress("rejoindb: " + e.getFile() + ": no such file");
      return ExitCode.USAGE;
    }
    report.printReport(
        JsonReports.convertCheckResult(result), TextReports.formatCheckResult(result));
    return result.violationCount() == 0 ? 0 : 1;
  }
}
