package io.rejoindb.cli.setup;

import io.rejoindb.admin.Poller;
import io.rejoindb.admin.operation.ClusterInitializer;
import io.rejoindb.admin.status.GroupStatus;
import io.rejoindb.cli.options.BasePortOption;
import io.rejoindb.cli.options.LayoutOptions;
import io.rejoindb.cli.options.ReportOptions;
import io.rejoindb.config.ClusterConfig;
import io.rejoindb.config.ConfigCreator;
import io.rejoindb.config.ConfigException;
import io.rejoindb.config.Ports;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.testbed.cluster.ExitCleanup;
import io.rejoindb.testbed.cluster.GroupChangeWatcher;
import io.rejoindb.testbed.cluster.Launcher;
import io.rejoindb.testbed.cluster.LocalCluster;
import io.rejoindb.testbed.cluster.LocalOptions;
import io.rejoindb.testbed.cluster.ServerProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code rejoindb cluster up}. */
@Command(
    name = "up",
    description = "Run a cluster on this machine until Ctrl-C. A second run reopens its data.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class ClusterUpCommand implements Callable<Integer> {
  private static final Duration EXIT_POLL_INTERVAL = Duration.ofMillis(200);

  @Spec CommandSpec spec;

  @Option(
      names = "--groups",
      paramLabel = "N",
      description = "The number of replica groups (default: ${DEFAULT-VALUE}).")
  int groupCount = 1;

  @Option(
      names = "--directory",
      paramLabel = "DIRECTORY",
      description = "Holds the configuration, volumes and logs (default: ${DEFAULT-VALUE}).")
  Path directory = Path.of("rejoindb-data");

  @Mixin BasePortOption basePort;

  @Option(
      names = "--gateway-port",
      paramLabel = "PORT",
      description = "The gateway takes PORT and PORT+2 (default: three below the base port).")
  @Nullable Integer gatewayPort;

  @Mixin LayoutOptions layoutOptions;
  @Mixin ReportOptions report;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path configFile = directory.resolve(ClusterConfig.FILE_NAME);
    ClusterConfig config =
        Files.exists(configFile)
            ? ClusterConfig.load(configFile)
            : ConfigCreator.createCluster(
                directory, layoutOptions.createLayout(groupCount), basePort.value);
    LocalCluster cluster =
        LocalCluster.open(config, LocalOptions.create(Launcher.getCurrent(), directory));
    Address seed = cluster.getAddresses().getAddress(cluster.getLocalNames().getFirst());
    checkUnchanged("--groups", config.getLayout().initialGroupCount());
    checkUnchanged("--group-size", config.getLayout().groupSize());
    checkUnchanged("--witnesses", config.getLayout().witnessesPerGroup());
    checkUnchanged("--base-port", seed.port());
    Address gatewayAddress = selectGatewayAddress(seed);
    try (ExitCleanup _ = new ExitCleanup(() -> stopCluster(cluster))) {
      startCluster(cluster);
      cluster.startGateway(gatewayAddress);
      report.printReport(
          Map.of(
              "config",
              config.getFile().toString(),
              "gateway_address",
              gatewayAddress,
              "seed_address",
              seed),
          """
          The cluster is ready. Ctrl-C stops it.
            redis-cli -h %s -p %d       # the gateway, for any client
            redis-cli -c -h %s -p %d    # a replica, for cluster clients
            rejoindb status --config %s
          """
              .formatted(
                  gatewayAddress.host(),
                  gatewayAddress.port(),
                  seed.host(),
                  seed.port(),
                  configFile));
      try (var _ = new GroupChangeWatcher(cluster, report::printProgress)) {
        waitForAllExits(cluster);
      }
      return 1;
    }
  }

  private Address selectGatewayAddress(Address seed) {
    int port = gatewayPort != null ? gatewayPort : seed.port() - Ports.PORTS_PER_PROCESS;
    if (port < 1 || port > Ports.MAX_BASE_PORT) {
      throw new ConfigException(
          "--gateway-port must be from 1 to %d, but is %d".formatted(Ports.MAX_BASE_PORT, port));
    }
    return new Address(seed.host(), port);
  }

  private void checkUnchanged(String optionName, int existingValue) {
    OptionSpec option = spec.commandLine().getParseResult().matchedOption(optionName);
    if (option != null && option.<Integer>getValue() != existingValue) {
      throw new ConfigException(
          "the cluster in %s has %s %d; omit the option, or use another --directory"
              .formatted(directory, optionName, existingValue));
    }
  }

  private void startCluster(LocalCluster cluster) throws IOException, InterruptedException {
    report.printProgress(
        "Starting %d processes; their logs are in %s."
            .formatted(cluster.getLocalNames().size(), directory.resolve("logs")));
    cluster.startAll();
    cluster.waitUntilVolumesOpen();
    Poller poller = report.createPoller(Duration.ofMinutes(10));
    if (ClusterInitializer.isPending(cluster.getAdmin())) {
      ClusterInitializer.initialize(cluster.getAdmin(), poller);
    }
    cluster.getAdmin().waitUntil(cluster.getLocalGroups(), GroupStatus::healthy, poller);
  }

  /** Restarts nothing, so that a user can kill and restart single processes by hand. */
  private void waitForAllExits(LocalCluster cluster) throws InterruptedException {
    Set<ServerProcess> exitedProcesses = new HashSet<>();
    while (exitedProcesses.size() < cluster.getAllProcesses().size()) {
      Thread.sleep(EXIT_POLL_INTERVAL);
      cluster.getAllProcesses().stream()
          .filter(process -> !process.isAlive() && exitedProcesses.add(process))
          .forEach(this::reportExit);
    }
  }

  private void reportExit(ServerProcess process) {
    if (process.hasCrashed()) {
      report.printProgress(process + " has exited.");
    }
  }

  private static void stopCluster(LocalCluster cluster) throws IOException {
    try (cluster) {
      cluster.stopAll();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
