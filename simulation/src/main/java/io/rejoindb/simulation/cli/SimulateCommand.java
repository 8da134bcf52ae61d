package io.rejoindb.simulation.cli;

import static java.util.Objects.requireNonNullElse;

import io.rejoindb.config.ClusterLayout;
import io.rejoindb.simulation.experiment.AvailabilityEstimate;
import io.rejoindb.simulation.experiment.ColdRestart;
import io.rejoindb.simulation.invariant.Checkers;
import io.rejoindb.simulation.kernel.Trace;
import io.rejoindb.simulation.run.RunProfile;
import io.rejoindb.simulation.run.RunResult;
import io.rejoindb.simulation.run.SeedRange;
import io.rejoindb.simulation.run.SeedRunner;
import io.rejoindb.simulation.run.SeededRun;
import io.rejoindb.simulation.run.Summary;
import io.rejoindb.simulation.scenario.Scenario;
import io.rejoindb.simulation.site.SiteReport;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The entry point of {@code scripts/simulate}. It exits with 1 if a run fails. */
@Command(
    name = "simulate",
    mixinStandardHelpOptions = true,
    description = "Runs the consensus core, the storage and the request path under seeded faults.")
public final class SimulateCommand implements Callable<Integer> {
  @Spec
  @SuppressWarnings("NullAway.Init") // Injected by picocli.
  private CommandSpec spec;

  /** Selects the profile of each seed. */
  static final class ProfileOption {
    @Option(
        names = "--profile",
        description = "One of ${COMPLETION-CANDIDATES}. Default: by the seed.")
    private @Nullable RunProfile profile;

    RunProfile getProfile(long seed) {
      return requireNonNullElse(profile, RunProfile.ofSeed(seed));
    }
  }

  public static void main(String[] arguments) {
    // The storage logs each injected corruption; the trace has it where it matters.
    System.setProperty("slf4j.internal.verbosity", "ERROR");
    System.exit(new CommandLine(new SimulateCommand()).execute(arguments));
  }

  @Override
  public Integer call() {
    throw new ParameterException(spec.commandLine(), "Missing command");
  }

  @Command(name = "run", mixinStandardHelpOptions = true, description = "Runs a range of seeds.")
  int runRange(
      @Option(names = "--first", defaultValue = "0", description = "The first seed (default 0).")
          long firstSeed,
      @Option(names = "--count", defaultValue = "10000", description = "Seeds (default 10000).")
          long seedCount,
      @Option(names = "--threads", defaultValue = "0", description = "Default: one per core.")
          int threadCount,
      @Option(
              names = "--seconds",
              defaultValue = "" + Long.MAX_VALUE,
              description = "Start no seed after this wall time (default: no limit).")
          long maxSeconds,
      @Option(names = "--json", description = "Print the summary as one JSON object.") boolean json,
      @CommandLine.Mixin ProfileOption profile) {
    if (firstSeed < 0 || seedCount < 1 || maxSeconds < 1 || threadCount < 0) {
      throw new ParameterException(
          spec.commandLine(),
          "--count and --seconds must be positive; --first and --threads not negative");
    }
    long startTime = System.nanoTime();
    Summary summary = new Summary();
    ProgressPrinter progress = new ProgressPrinter(summary, spec.commandLine().getErr());
    new SeedRunner(
            threadCount > 0 ? threadCount : Runtime.getRuntime().availableProcessors(),
            profile::getProfile)
        .runSeeds(
            new SeedRange(firstSeed, firstSeed + seedCount),
            Duration.ofSeconds(maxSeconds),
            result -> {
              summary.add(result);
              progress.onResult(result);
            });
    Duration elapsed = Duration.ofNanos(System.nanoTime() - startTime);
    getOutput().println(json ? summary.formatJson(elapsed) : summary.formatText(elapsed));
    return summary.getFailures().isEmpty() ? 0 : 1;
  }

  @Command(
      name = "replay",
      mixinStandardHelpOptions = true,
      description = "Runs one seed and prints its trace.")
  int replaySeed(
      @Parameters(paramLabel = "SEED") long seed,
      @CommandLine.Mixin ProfileOption profile,
      @Option(names = "--messages", description = "Also trace every message and request.")
          boolean messages) {
    return printResult(
        SeededRun.run(
            seed, profile.getProfile(seed), createTraceOutput(messages), Checkers.Scope.ALL));
  }

  @Command(
      name = "scenario",
      mixinStandardHelpOptions = true,
      description = "Runs one scripted scenario and prints its trace.")
  int runScenario(
      @Parameters(paramLabel = "NAME", description = "One of ${COMPLETION-CANDIDATES}.")
          Scenario scenario,
      @Option(names = "--seed", defaultValue = "0", description = "Varies the delays (default 0).")
          long seed,
      @Option(names = "--messages", description = "Also trace every message and request.")
          boolean messages) {
    return printResult(scenario.run(seed, createTraceOutput(messages), Checkers.Scope.ALL));
  }

  @Command(
      name = "availability",
      mixinStandardHelpOptions = true,
      description = "Estimates a group's yearly unavailability with and without trusted witnesses.")
  void estimateAvailability() {
    getOutput().println(AvailabilityEstimate.formatTable());
  }

  @Command(
      name = "cold-restart",
      mixinStandardHelpOptions = true,
      description = "Restarts 400 groups in random order, and counts the terms that they use.")
  void measureColdRestart() {
    getOutput().println(ColdRestart.formatTable());
  }

  @Command(
      name = "site",
      mixinStandardHelpOptions = true,
      description = "Measures the gossip of a site through restarts and a zone failure.")
  void measureSite(
      @Option(names = "--groups", defaultValue = "400", description = "Groups (default 400).")
          int groupCount) {
    if (groupCount < 1 || groupCount > ClusterLayout.SLOT_COUNT) {
      throw new ParameterException(
          spec.commandLine(), "--groups must be from 1 to " + ClusterLayout.SLOT_COUNT);
    }
    SiteReport.writeReport(groupCount, getOutput()::println);
  }

  private int printResult(RunResult result) {
    if (result.failure() != null) {
      result.failure().printStackTrace(getOutput());
    }
    getOutput().println("seed " + result.seed() + ": " + result.verdict());
    return result.failure() == null ? 0 : 1;
  }

  private Trace.Output createTraceOutput(boolean messages) {
    return new Trace.Output(
        messages ? Trace.Level.MESSAGES : Trace.Level.DECISIONS, getOutput()::println);
  }

  private PrintWriter getOutput() {
    return spec.commandLine().getOut();
  }
}
