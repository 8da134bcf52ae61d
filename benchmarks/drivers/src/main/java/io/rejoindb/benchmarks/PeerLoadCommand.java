package io.rejoindb.benchmarks;

import io.rejoindb.benchmarks.peer.EtcdClient;
import io.rejoindb.benchmarks.peer.GroupClient;
import io.rejoindb.benchmarks.peer.MongoGroupClient;
import io.rejoindb.cli.testbed.BenchOptions;
import io.rejoindb.cli.testbed.ClientCountOption;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.resp.HashSlots;
import io.rejoindb.testbed.bench.BenchException;
import io.rejoindb.testbed.bench.BenchResult;
import io.rejoindb.testbed.bench.Benchmark;
import io.rejoindb.testbed.load.CommandSender;
import io.rejoindb.testbed.load.LoadOptions.WorkloadKind;
import io.rejoindb.testbed.load.SenderPool;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiConsumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * {@code rejoindb bench --config} for another system or client. Clients route keys to groups by
 * hash slot.
 */
@Command(
    name = "load",
    description = "Benchmark running groups of etcd or MongoDB, or RejoinDB with a stock client.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class PeerLoadCommand implements Callable<Integer> {
  /** Lettuce asks every seed at every refresh. */
  private static final int SEED_COUNT = 3;

  private interface GroupConnector {
    GroupClient connectClient(List<Address> addresses) throws IOException;
  }

  enum Peer {
    ETCD,
    MONGODB,
    LETTUCE,
    JEDIS
  }

  @Parameters(paramLabel = "SYSTEM", description = "${COMPLETION-CANDIDATES}.")
  Peer peer;

  @Mixin SiteOptions site;

  @Mixin ClientCountOption clientCountOption;

  @Option(
      names = "--attempt-timeout",
      paramLabel = "DURATION",
      description = "After which a request is sent to another etcd member (default: 500ms).")
  Duration attemptTimeout = EtcdClient.DEFAULT_ATTEMPT_TIMEOUT;

  @Option(
      names = "--leader-only",
      description = "Send all requests to the etcd member that leads at the start.")
  boolean isLeaderOnly;

  @Option(
      names = "--connections",
      paramLabel = "N",
      description = "Of a MongoDB client to each member (default: ${DEFAULT-VALUE}).")
  int connectionCount = 4;

  @Mixin BenchOptions options;

  @Override
  public Integer call() throws IOException, InterruptedException {
    return options.execute(peer.name(), site.getLayout().groupCount(), this::runLoad);
  }

  private BenchResult runLoad(Benchmark benchmark) throws IOException, InterruptedException {
    if (peer != Peer.MONGODB && benchmark.plan().load().workload() != WorkloadKind.KEY_VALUE) {
      throw new BenchException("load " + peer + " needs --workload key-value");
    }
    return switch (peer) {
      case ETCD -> runWithGroupClients(benchmark, this::connectEtcdClient);
      case MONGODB ->
          runWithGroupClients(
              benchmark,
              addresses -> new MongoGroupClient(addresses, site.findCaFile(), connectionCount));
      case LETTUCE -> runWithStockClients(benchmark, StockClients::addLettuceClients);
      case JEDIS -> runWithStockClients(benchmark, StockClients::addJedisClients);
    };
  }

  private EtcdClient connectEtcdClient(List<Address> addresses) throws IOException {
    var client = new EtcdClient(addresses, site.findCaFile(), attemptTimeout);
    if (!isLeaderOnly) {
      return client;
    }
    try (client) {
      Address leader = addresses.get(client.waitForLeaderIndex());
      return new EtcdClient(List.of(leader), site.findCaFile(), attemptTimeout);
    }
  }

  private BenchResult runWithStockClients(
      Benchmark benchmark, BiConsumer<StockClients, SenderPool> addClients)
      throws IOException, InterruptedException {
    List<GroupId> groups = site.getLayout().getGroups();
    GroupId seedGroup = groups.get(ThreadLocalRandom.current().nextInt(groups.size()));
    List<Address> seeds = site.listAddresses(seedGroup).stream().limit(SEED_COUNT).toList();
    try (var pool = new SenderPool()) {
      addClients.accept(
          new StockClients(seeds, site.readPassword(), clientCountOption.getClientCount()), pool);
      return benchmark.runSteady(pool, site.getLayout());
    }
  }

  private BenchResult runWithGroupClients(Benchmark benchmark, GroupConnector connector)
      throws IOException, InterruptedException {
    ClusterLayout layout = site.getLayout();
    List<SenderPool> pools = layout.getGroups().stream().map(_ -> new SenderPool()).toList();
    try {
      for (GroupId group : layout.getGroups()) {
        List<Address> addresses = site.listAddresses(group);
        for (int index = 0; index < clientCountOption.getClientCount(); index++) {
          GroupClient client = connector.connectClient(addresses);
          pools.get(group.value()).addSender(client.getSender(), client::close);
        }
      }
      CommandSender router =
          (command, isWrite, callback) -> {
            GroupId group = layout.getInitialOwner(HashSlots.computeSlot(command[1]));
            pools.get(group.value()).sendCommand(command, isWrite, callback);
          };
      return benchmark.runSteady(router, layout);
    } finally {
      pools.forEach(SenderPool::close);
    }
  }
}
