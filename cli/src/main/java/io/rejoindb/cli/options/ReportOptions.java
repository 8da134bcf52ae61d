package io.rejoindb.cli.options;

import io.rejoindb.admin.Poller;
import io.rejoindb.admin.protocol.Json;
import java.time.Duration;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code --json}. A report goes to standard output, and progress to standard error. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class ReportOptions {
  @Spec CommandSpec spec;

  @Option(names = "--json", description = "Print the report as JSON.")
  boolean json;

  /** Prints {@code value} as JSON, or else {@code text}. */
  public void printReport(Object value, String text) {
    spec.commandLine().getOut().println(json ? Json.formatIndented(value) : text.stripTrailing());
  }

  public void printProgress(String line) {
    spec.commandLine().getErr().println(line);
  }

  public Poller createPoller(Duration timeout) {
    return new Poller(timeout, this::printProgress);
  }
}
