package io.rejoindb.simulation.cli;

import io.rejoindb.simulation.run.RunResult;
import io.rejoindb.simulation.run.Summary;
import java.io.PrintWriter;
import java.time.Duration;

/** Prints each failure at once and the totals periodically, so that an aborted run has results. */
final class ProgressPrinter {
  private static final Duration INTERVAL = Duration.ofSeconds(30);

  private final Summary summary;
  private final PrintWriter output;
  private final long startNanos = System.nanoTime();
  private Duration nextPrintTime = INTERVAL;

  ProgressPrinter(Summary summary, PrintWriter output) {
    this.summary = summary;
    this.output = output;
  }

  synchronized void onResult(RunResult result) {
    if (result.failure() != null) {
      output.println("seed " + result.seed() + " failed: " + result.failure());
    }
    Duration elapsed = Duration.ofNanos(System.nanoTime() - startNanos);
    if (elapsed.compareTo(nextPrintTime) >= 0) {
      nextPrintTime = elapsed.plus(INTERVAL);
      output.println("after " + elapsed.toSeconds() + " s: " + summary.formatTotals(elapsed));
    }
  }
}
