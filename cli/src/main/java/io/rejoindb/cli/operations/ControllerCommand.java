package io.rejoindb.cli.operations;

import io.prometheus.metrics.model.snapshots.Labels;
import io.rejoindb.admin.AdminClient;
import io.rejoindb.admin.HookCommand;
import io.rejoindb.cli.options.ClusterOptions;
import io.rejoindb.cli.options.MetricsOption;
import io.rejoindb.cli.options.PositiveIntegerConverter;
import io.rejoindb.config.AccessRole;
import io.rejoindb.config.ConfigException;
import io.rejoindb.config.Quantities;
import io.rejoindb.controller.core.ControllerSettings;
import io.rejoindb.controller.core.Decision;
import io.rejoindb.controller.host.Balancer;
import io.rejoindb.controller.host.DecisionLog;
import io.rejoindb.controller.host.LiveSite;
import io.rejoindb.controller.host.SchedulerHook;
import io.rejoindb.http.MetricSet;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code rejoindb controller}. */
@Command(
    name = "controller",
    description = {
      "Replace the members of dead machines, and finish recoveries that wait for fenced ones.",
      "Runs until it is stopped, and logs each decision. Serving does not depend on it."
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class ControllerCommand implements Callable<Integer> {
  private static final Duration MAX_DURATION = Duration.ofDays(365);

  @Spec CommandSpec spec;
  @Mixin ClusterOptions cluster;
  @Mixin MetricsOption metrics;

  @Option(
      names = "--hook",
      required = true,
      paramLabel = "COMMAND",
      description =
          "A shell command that talks to the scheduler. It gets REJOINDB_ACTION (list, start or retire) in its environment; see docs/controller.md.")
  String hookCommand;

  @Option(
      names = "--hook-timeout",
      paramLabel = "DURATION",
      description = "After how long a run of the hook is killed (default: 60s).")
  Duration hookTimeout = Duration.ofSeconds(60);

  @Option(names = "--dry-run", description = "Only log the decisions.")
  boolean isDryRun;

  @Option(
      names = "--interval",
      paramLabel = "DURATION",
      description = "How often to ask every process for its status (default: 2s).")
  Duration interval = Duration.ofSeconds(2);

  @Option(
      names = "--replace-after",
      paramLabel = "DURATION",
      description =
          "For how long a machine must be down before its members are replaced (default: 15m).")
  Duration replacementDelay = ControllerSettings.DEFAULT.replacementDelay();

  @Option(
      names = "--parallel",
      paramLabel = "N",
      converter = PositiveIntegerConverter.class,
      description = "Groups in repair at once, each with one member (default: ${DEFAULT-VALUE}).")
  int maxRepairCount = ControllerSettings.DEFAULT.maxRepairCount();

  @Option(
      names = "--max-down",
      paramLabel = "PERCENT",
      converter = PositiveIntegerConverter.class,
      description =
          "Pause replacements while more of the machines are down, and more than one (default: ${DEFAULT-VALUE}).")
  int maxDownPercent = ControllerSettings.DEFAULT.maxDownPercent();

  @Option(
      names = "--keep-names",
      description =
          "Never give a replacement a new name. Only for a scheduler whose machines do not start a moved member when they return, such as Kubernetes.")
  boolean keepsNames;

  /**
   * Relieves hot and full groups with no command. It is off by default, because it would undo
   * {@code rebalance --empty-group} and {@code --isolate-slot}. Turn it on if you use neither; see
   * journal/controller.md.
   */
  @Option(
      names = "--rebalance-after",
      paramLabel = "DURATION",
      description =
          "Also run rebalance once a group has been hot or full for this long, such as 30m (default: never).")
  @Nullable Duration rebalanceDelay;

  @Override
  public Integer call() throws IOException, InterruptedException {
    checkDuration("--hook-timeout", hookTimeout);
    checkDuration("--interval", interval);
    checkDuration("--replace-after", replacementDelay);
    if (rebalanceDelay != null) {
      checkDuration("--rebalance-after", rebalanceDelay);
    }
    if (maxDownPercent > 100) {
      throw new ConfigException("--max-down must be at most 100, but is " + maxDownPercent);
    }
    AdminClient client = cluster.openClient();
    SchedulerHook hook = new SchedulerHook(new HookCommand(hookCommand, hookTimeout));
    // A missing password or a wrong hook fails now, not at the first failure of a machine.
    if (!isDryRun) {
      var _ = client.getConfig().getSecrets().readPassword(AccessRole.ADMINISTRATOR);
    }
    var _ = hook.listInventory();
    DecisionLog log = new DecisionLog(spec.commandLine().getOut()::println);
    LiveSite site = new LiveSite(client, hook, log, isDryRun);
    try (Closeable _ = metrics.startServer(samples -> collectMetrics(samples, site, log))) {
      if (rebalanceDelay != null) {
        new Balancer(client, log, rebalanceDelay, maxRepairCount, isDryRun).start();
      }
      site.runController(
          new ControllerSettings(replacementDelay, maxRepairCount, maxDownPercent, keepsNames),
          interval);
    }
    return 0;
  }

  private static void collectMetrics(MetricSet samples, LiveSite site, DecisionLog log) {
    samples.addGauge(
        "controller_round_age_seconds",
        "Time since a round last ended without a failure, or since the start.",
        Labels.EMPTY,
        site.getRoundAge().toMillis() / 1e3);
    for (Decision.Kind kind : Decision.Kind.values()) {
      samples.addGauge(
          "controller_decisions",
          "The decisions of that round.",
          Labels.of("kind", kind.name().toLowerCase(Locale.ROOT)),
          site.countDecisions(kind));
    }
    samples.addCounter(
        "controller_failures",
        "Failed rounds, calls of the hook, requests and rebalances.",
        Labels.EMPTY,
        log.getFailureCount());
  }

  private static void checkDuration(String optionName, Duration value) {
    if (value.isZero() || value.compareTo(MAX_DURATION) > 0) {
      throw new ConfigException(
          "%s must be above 0ms and at most a year, but is %s"
              .formatted(optionName, Quantities.formatDuration(value)));
    }
  }
}
