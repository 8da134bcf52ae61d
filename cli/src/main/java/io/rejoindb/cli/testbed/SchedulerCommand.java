package io.rejoindb.cli.testbed;

import io.rejoindb.admin.Poller;
import io.rejoindb.admin.operation.ClusterInitializer;
import io.rejoindb.admin.status.GroupStatus;
import io.rejoindb.cli.options.ConfigOption;
import io.rejoindb.cli.options.ReportOptions;
import io.rejoindb.config.ClusterConfig;
import io.rejoindb.config.ConfigException;
import io.rejoindb.testbed.cluster.ExitCleanup;
import io.rejoindb.testbed.cluster.GroupChangeWatcher;
import io.rejoindb.testbed.cluster.Launcher;
import io.rejoindb.testbed.cluster.LocalCluster;
import io.rejoindb.testbed.cluster.LocalOptions;
import io.rejoindb.testbed.scheduler.Fault;
import io.rejoindb.testbed.scheduler.MachineScheduler;
import io.rejoindb.testbed.scheduler.Scheduler;
import io.rejoindb.testbed.scheduler.SchedulerReport;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code rejoindb scheduler}. */
@Command(
    name = "scheduler",
    description = {
      "Start a test cluster's processes and inject faults into them.",
      "It destroys data on its volumes and rewrites the address file. Its processes end with it."
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class SchedulerCommand implements Callable<Integer> {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(30);
  private static final List<String> MACHINE_OPTIONS =
      List.of("--config", "--directory", "--init", "--machines");

  @Spec CommandSpec spec;

  @Mixin ConfigOption configOption;

  @Option(
      names = "--directory",
      required = true,
      paramLabel = "DIRECTORY",
      description = "Where to keep volumes/, logs/ and scheduler.log.")
  Path directory;

  @Option(names = "--init", description = "Run init too, instead of waiting for it.")
  boolean runsInit;

  @Option(
      names = "--host",
      paramLabel = "HOST",
      description =
          "Run only the names whose address has this host. Needs --seed and --start-at, with the same plan options on every machine.")
  @Nullable String host;

  @Option(
      names = "--start-at",
      paramLabel = "TIME",
      description =
          "Start rounds of faults at fixed times from this one, such as 2027-01-07T12:00:00Z.")
  @Nullable Instant startTime;

  @Option(
      names = "--round-interval",
      defaultValue = "10s",
      paramLabel = "DURATION",
      description = "With --start-at, the time between rounds (default: ${DEFAULT-VALUE}).")
  Duration roundInterval;

  @Option(
      names = "--final-restart",
      description = "After the plan, kill and restart all processes, for a final read of the data.")
  boolean restartsAtEnd;

  @Option(
      names = "--linger",
      defaultValue = "0s",
      paramLabel = "DURATION",
      description = "How long the processes run on after the report (default: ${DEFAULT-VALUE}).")
  Duration lingerTime;

  @Option(
      names = "--machines",
      paramLabel = "FILE",
      description =
          "Instead of a plan, follow this file of HOST ZONE [up|cordoned|down|fenced] lines until Ctrl-C, and answer the controller's hook.")
  @Nullable Path machineFile;

  @Mixin PlanOptions plan;
  @Mixin ReportOptions report;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (machineFile != null) {
      runMachines(machineFile);
      return 0;
    }
    LocalCluster cluster = openCluster();
    try (ExitCleanup _ = new ExitCleanup(cluster::close)) {
      Stream<List<Fault>> rounds = plan.createPlan(cluster);
      startProcesses(cluster);
      try (var _ = new GroupChangeWatcher(cluster, report::printProgress)) {
        return runPlan(cluster, rounds);
      }
    }
  }

  private void runMachines(Path file) throws IOException, InterruptedException {
    for (OptionSpec option : spec.commandLine().getParseResult().matchedOptions()) {
      if (!MACHINE_OPTIONS.contains(option.longestName())) {
        throw new ConfigException("--machines excludes " + option.longestName());
      }
    }
    LocalCluster cluster =
        LocalCluster.open(
            configOption.loadConfig(), LocalOptions.create(Launcher.getCurrent(), directory));
    try (ExitCleanup _ = new ExitCleanup(cluster::close)) {
      MachineScheduler scheduler = new MachineScheduler(cluster, file, report::printProgress);
      if (runsInit) {
        ClusterInitializer.initialize(cluster.getAdmin(), report.createPoller(START_TIMEOUT));
      }
      report.printProgress("Following " + file + ".");
      scheduler.run();
    }
  }

  private int runPlan(LocalCluster cluster, Stream<List<Fault>> rounds)
      throws IOException, InterruptedException {
    Scheduler scheduler = new Scheduler(cluster, report::printProgress);
    SchedulerReport result =
        startTime == null
            ? scheduler.run(rounds, plan.getDuration())
            : scheduler.runAtFixedTimes(rounds, plan.getDuration(), startTime, roundInterval);
    if (restartsAtEnd) {
      cluster.killAll();
      cluster.startAll();
    }
    report.printReport(result.toJson(), result.toText());
    Thread.sleep(lingerTime);
    return result.problems().isEmpty() ? 0 : 1;
  }

  private LocalCluster openCluster() throws IOException {
    plan.validate();
    boolean hasSeed = spec.commandLine().getParseResult().hasMatchedOption("--seed");
    if (host != null && (startTime == null || !hasSeed)) {
      throw new ConfigException("--host needs --seed and --start-at");
    }
    if (roundInterval.isZero()) {
      throw new ConfigException("--round-interval must be positive");
    }
    ClusterConfig config = configOption.loadConfig();
    if (plan.getProxiedGroupCount() > 0 && config.findTlsFiles().isPresent()) {
      throw new ConfigException("links cannot be cut with tls.enabled; pass --proxied-groups 0");
    }
    String localHost = host == null ? null : host.strip().toLowerCase(Locale.ROOT);
    return LocalCluster.open(
        config,
        new LocalOptions(Launcher.getCurrent(), directory, localHost, plan.getProxiedGroupCount()));
  }

  private void startProcesses(LocalCluster cluster) throws IOException, InterruptedException {
    if (cluster.getLocalNames().isEmpty()) {
      throw new ConfigException("--host " + host + " is not the host of any address");
    }
    report.printProgress(
        "Starting %d processes; the seed is %d."
            .formatted(cluster.getLocalNames().size(), plan.seed));
    cluster.startAll();
    Poller poller = report.createPoller(START_TIMEOUT);
    if (runsInit) {
      ClusterInitializer.initialize(cluster.getAdmin(), poller);
    }
    cluster.getAdmin().waitUntil(cluster.getLocalGroups(), GroupStatus::healthy, poller);
  }
}
