package io.rejoindb.benchmarks;

import io.rejoindb.benchmarks.peer.EtcdClient;
import io.rejoindb.benchmarks.peer.GroupClient;
import io.rejoindb.benchmarks.peer.MongoGroupClient;
import io.rejoindb.cli.BenchOptions;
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
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * {@code rejoindb bench --config} for another system. Clients route keys to groups by hash slot.
 */
@Command(name = "load", description = "Benchmark running groups of etcd or MongoDB.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class PeerLoadCommand implements Callable<Integer> {
  enum Peer {
    ETCD,
    MONGODB
  }

  @Parameters(paramLabel = "SYSTEM", description = "${COMPLETION-CANDIDATES}.")
  Peer peer;

  @Mixin SiteOptions site;

  @Option(
      names = "--clients",
      paramLabel = "N",
      description = "Independent clients, each with its own connections (default: 1).")
  int clientCount = 1;

  @Option(
      names = "--attempt-timeout",
      paramLabel = "DURATION",
      description = "After which a request is sent to another etcd member (default: 500ms).")
  Duration attemptTimeout = EtcdClient.DEFAULT_ATTEMPT_TIMEOUT;

  @Mixin BenchOptions options;

  @Override
  public Integer call() throws IOException, InterruptedException {
    return options.execute(peer.name(), site.getLayout().groupCount(), this::runLoad);
  }

  private BenchResult runLoad(Benchmark benchmark) throws IOException, InterruptedException {
    if (benchmark.plan().load().workload() != WorkloadKind.KEY_VALUE || clientCount < 1) {
      throw new BenchException("load needs --workload key-value and a positive --clients");
    }
    ClusterLayout layout = site.getLayout();
    List<SenderPool> pools = layout.getGroups().stream().map(_ -> new SenderPool()).toList();
    try {
      for (GroupId group : layout.getGroups()) {
        List<Address> addresses = site.listAddresses(group);
        for (int index = 0; index < clientCount; index++) {
          GroupClient client = connectClient(addresses);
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

  private GroupClient connectClient(List<Address> addresses) throws IOException {
    return switch (peer) {
      case ETCD -> new EtcdClient(addresses, site.findCaFile(), attemptTimeout);
      case MONGODB -> new MongoGroupClient(addresses, site.findCaFile());
    };
  }
}
