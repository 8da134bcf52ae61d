package io.rejoindb.benchmarks;

import io.rejoindb.benchmarks.peer.EtcdClient;
import io.rejoindb.benchmarks.peer.EtcdCluster;
import io.rejoindb.benchmarks.peer.JraftCluster;
import io.rejoindb.benchmarks.peer.MongoCluster;
import io.rejoindb.benchmarks.peer.PeerCluster;
import io.rejoindb.cli.testbed.BenchOptions;
import io.rejoindb.testbed.bench.BenchException;
import io.rejoindb.testbed.load.LoadOptions.WorkloadKind;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code rejoindb bench} for another system. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
abstract class PeerCommand implements Callable<Integer> {
  @Mixin BenchOptions options;

  abstract String getSystemName();

  abstract PeerCluster createCluster(Path directory) throws IOException;

  @Override
  public final Integer call() throws IOException, InterruptedException {
    return options.execute(
        getSystemName(),
        1,
        benchmark -> {
          if (benchmark.plan().load().workload() != WorkloadKind.KEY_VALUE
              && !(this instanceof Mongo)) {
            throw new BenchException(getSystemName() + " needs --workload key-value");
          }
          try (PeerCluster cluster =
              createCluster(benchmark.scratchDirectory().resolve("cluster"))) {
            cluster.startAll();
            return benchmark.runScenario(cluster.getSender(), cluster);
          }
        });
  }

  @Command(name = "etcd", description = "Benchmark five members of the etcd on the PATH.")
  static final class Etcd extends PeerCommand {
    static final Path PROGRAM = Path.of("etcd");

    @Option(
        names = "--attempt-timeout",
        paramLabel = "DURATION",
        description = "After which a request is sent to another member (default: 500ms).")
    Duration attemptTimeout = EtcdClient.DEFAULT_ATTEMPT_TIMEOUT;

    @Override
    String getSystemName() {
      return "etcd";
    }

    @Override
    PeerCluster createCluster(Path directory) throws IOException {
      return new EtcdCluster(PROGRAM, directory, attemptTimeout);
    }
  }

  @Command(name = "mongodb", description = "Benchmark five members of the mongod on the PATH.")
  static final class Mongo extends PeerCommand {
    @Option(
        names = "--connections",
        paramLabel = "N",
        description = "Connections, each with a thread (default: ${DEFAULT-VALUE}).")
    int connectionCount = 256;

    @Override
    String getSystemName() {
      return "MongoDB";
    }

    @Override
    PeerCluster createCluster(Path directory) throws IOException {
      return new MongoCluster(
          Path.of(System.getProperty("mongodb.launcher")), directory, connectionCount);
    }
  }

  @Command(name = "jraft", description = "Benchmark five members of SOFAJRaft.")
  static final class Jraft extends PeerCommand {
    @Option(
        names = "--apply-batch",
        paramLabel = "N",
        description = "SOFAJRaft's applyBatch (default: ${DEFAULT-VALUE}, as in the library).")
    int applyBatch = 32;

    @Option(
        names = "--connections",
        paramLabel = "N",
        description = "Connections, each with two client threads (default: ${DEFAULT-VALUE}).")
    int connectionCount = 4;

    @Override
    String getSystemName() {
      return "SOFAJRaft";
    }

    @Override
    PeerCluster createCluster(Path directory) throws IOException {
      return new JraftCluster(
          System.getProperty("jraft.classPath"), directory, applyBatch, connectionCount);
    }
  }
}
