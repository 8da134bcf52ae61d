package io.rejoindb.cli.testbed;

import io.rejoindb.cli.options.LayoutOptions;
import io.rejoindb.client.Commands;
import io.rejoindb.client.RejoinClient;
import io.rejoindb.client.RejoinException;
import io.rejoindb.config.ClusterConfig;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.ConfigException;
import io.rejoindb.config.Quantities;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.testbed.bench.BenchException;
import io.rejoindb.testbed.bench.BenchResult;
import io.rejoindb.testbed.bench.Benchmark;
import io.rejoindb.testbed.bench.LocalBenchCluster;
import io.rejoindb.testbed.bench.Scenario;
import io.rejoindb.testbed.cluster.Launcher;
import io.rejoindb.testbed.cluster.LocalCluster;
import io.rejoindb.testbed.cluster.LocalOptions;
import io.rejoindb.testbed.load.ClientSender;
import io.rejoindb.testbed.load.ClusterClients;
import io.rejoindb.testbed.load.GatewaySender;
import io.rejoindb.testbed.load.SenderPool;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code rejoindb bench}. */
@Command(
    name = "bench",
    description = "Measure a cluster under load, and check every answer.",
    footer = "%nExits with 1 if the history has a violation.",
    sortOptions = false)
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class BenchCommand implements Callable<Integer> {
  private static final int CORES_PER_CLIENT_THREAD = 4;
  private static final int MAX_DEFAULT_CLIENT_THREAD_COUNT = 8;

  @Spec CommandSpec spec;

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "The cluster.toml of a running cluster (default: start a temporary one).")
  @Nullable Path configFile;

  @Option(
      names = "--gateway",
      paramLabel = "HOST:PORT",
      description = "Send the load to this gateway of that cluster, without the Java client.")
  @Nullable Address gateway;

  @Option(
      names = "--groups",
      paramLabel = "N",
      description = "Of a temporary cluster (default: 1).")
  int groupCount = 1;

  @Option(
      names = "--peer-round-trip",
      paramLabel = "DURATION",
      description = "Run a temporary cluster behind proxies that add this between its processes.")
  @Nullable Duration peerRoundTrip;

  @Option(
      names = "--peer-bandwidths",
      paramLabel = "SIZE",
      split = ",",
      description = "Limit by proxies what its processes receive per second, assigned in rotation.")
  List<String> peerBandwidths = List.of();

  @Mixin LayoutOptions layoutOptions;

  @Mixin BenchOptions options;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      description = "After which a request counts as failed (default: 10s).")
  Duration timeout = Duration.ofSeconds(10);

  @Mixin ClientCountOption clientCountOption;

  @Option(
      names = "--client-threads",
      paramLabel = "N",
      description = "Each client's I/O threads (default: ${DEFAULT-VALUE} on this machine).")
  int clientThreadCount =
      Math.clamp(
          Runtime.getRuntime().availableProcessors() / CORES_PER_CLIENT_THREAD,
          1,
          MAX_DEFAULT_CLIENT_THREAD_COUNT);

  @Option(
      names = "--no-exactly-once",
      description = "Send writes without RJ.ONCE, and never repeat one whose outcome is unknown.")
  boolean skipsTokens;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (clientThreadCount < 1 || timeout.isZero()) {
      throw new ConfigException("--client-threads and --timeout must be positive");
    }
    if (configFile == null) {
      if (gateway != null) {
        throw new ConfigException("--gateway needs --config");
      }
      ClusterLayout layout = layoutOptions.createLayout(groupCount);
      return options.execute(
          "RejoinDB", layout.groupCount(), benchmark -> runOnTemporaryCluster(benchmark, layout));
    }
    for (String option :
        List.of(
            "--groups",
            "--group-size",
            "--witnesses",
            "--scenario",
            "--peer-round-trip",
            "--peer-bandwidths")) {
      if (spec.commandLine().getParseResult().hasMatchedOption(option)) {
        throw new ConfigException(option + " needs a temporary cluster, so omit it or --config");
      }
    }
    ClusterConfig config = ClusterConfig.load(configFile);
    return options.execute(
        "RejoinDB",
        config.getLayout().groupCount(),
        benchmark -> {
          try (SenderPool clients =
              gateway == null ? connectClients(config) : connectGateway(config, gateway)) {
            return benchmark.runSteady(clients, config.getLayout());
          }
        });
  }

  private BenchResult runOnTemporaryCluster(Benchmark benchmark, ClusterLayout layout)
      throws IOException, InterruptedException {
    int partitionedGroupCount = options.scenario == Scenario.LEADER_PARTITION ? 1 : 0;
    List<Long> bandwidths = parseBandwidths();
    boolean proxiesAll = peerRoundTrip != null || !bandwidths.isEmpty();
    LocalOptions localOptions =
        LocalOptions.create(Launcher.getCurrent(), benchmark.scratchDirectory().resolve("cluster"))
            .withProxiedGroups(proxiesAll ? layout.groupCount() : partitionedGroupCount);
    benchmark.progress().accept("Starting " + layout.getAllProcesses().size() + " processes");
    try (LocalCluster cluster = LocalCluster.create(layout, localOptions, Map.of())) {
      if (peerRoundTrip != null) {
        cluster.getLinks().setRoundTrip(peerRoundTrip);
      }
      limitBandwidths(cluster, bandwidths);
      cluster.startAll();
      cluster.initialize();
      try (SenderPool clients = connectClients(cluster.getConfig())) {
        var benchCluster = new LocalBenchCluster(cluster);
        BenchResult result = benchmark.runScenario(clients, benchCluster);
        benchCluster.checkNoProcessCrashed();
        return result;
      }
    }
  }

  private List<Long> parseBandwidths() {
    try {
      List<Long> bandwidths = peerBandwidths.stream().map(Quantities::parseByteCount).toList();
      if (bandwidths.contains(0L)) {
        throw new ConfigException("--peer-bandwidths must be positive");
      }
      return bandwidths;
    } catch (IllegalArgumentException e) {
      throw new ConfigException("--peer-bandwidths: " + e.getMessage());
    }
  }

  private static void limitBandwidths(LocalCluster cluster, List<Long> bandwidths) {
    List<MemberName> names = cluster.getLayout().getAllProcesses();
    for (int index = 0; index < names.size() && !bandwidths.isEmpty(); index++) {
      Address address = cluster.getAddresses().getAddress(names.get(index));
      cluster.getLinks().setBandwidth(address, bandwidths.get(index % bandwidths.size()));
    }
  }

  private SenderPool connectGateway(ClusterConfig config, Address address) {
    try {
      var sender = new GatewaySender(config, address, timeout);
      var pool = new SenderPool();
      pool.addSender(sender, sender::close);
      return pool;
    } catch (IOException e) {
      throw new BenchException("the gateway " + address + " does not serve: " + e.getMessage());
    }
  }

  /** Each sends one read, so that a wrong address or credential is an error, not a measurement. */
  private SenderPool connectClients(ClusterConfig config) {
    var clients = new SenderPool();
    try {
      for (int index = 0; index < clientCountOption.getClientCount(); index++) {
        RejoinClient client =
            ClusterClients.createBuilderWithFixedSecrets(config)
                .timeout(timeout)
                .ioThreadCount(clientThreadCount)
                .build();
        clients.addSender(new ClientSender(client, !skipsTokens), client::close);
        client.execute(Commands.exists("bench"));
      }
      return clients;
    } catch (RejoinException e) {
      clients.close();
      throw new BenchException("the cluster does not serve: " + e.getMessage());
    }
  }
}
