package io.rejoindb.benchmarks;

import io.rejoindb.benchmarks.RollbackExperiment.Result;
import io.rejoindb.benchmarks.cluster.TemporaryCluster;
import io.rejoindb.benchmarks.peer.EtcdClient;
import io.rejoindb.benchmarks.peer.EtcdCluster;
import io.rejoindb.client.RejoinClient;
import io.rejoindb.platform.disk.Directories;
import io.rejoindb.testbed.bench.LocalBenchCluster;
import io.rejoindb.testbed.cluster.LocalCluster;
import io.rejoindb.testbed.load.ClientSender;
import io.rejoindb.testbed.load.ClusterClients;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;

/** Runs {@link RollbackExperiment} on both systems, and prints a Markdown table. */
@Command(
    name = "rollback",
    description = "Roll back one and two of five volumes, in RejoinDB and in the etcd on the PATH.",
    footer = "%nExits with 1 unless RejoinDB ends with every acknowledged write.")
final class RollbackCommand implements Callable<Integer> {
  private static final int MAX_ROLLED_BACK_COUNT = 2;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path directory = TemporaryCluster.createDirectory();
    boolean isSafe = true;
    System.out.println(
        "| System | Rolled back | Read without an intact copy | Read with all five started |");
    System.out.println("| --- | --- | --- | --- |");
    try {
      for (int count = 1; count <= MAX_ROLLED_BACK_COUNT; count++) {
        Result result = runOnRejoinDb(directory.resolve("rejoindb-" + count), count);
        isSafe &=
            result.withoutIntactCopy().missingCount() == 0 && result.withAllMembers().isComplete();
        printRow("RejoinDB", count, result);
        printRow("etcd", count, runOnEtcd(directory.resolve("etcd-" + count), count));
      }
    } finally {
      Directories.deleteTree(directory);
    }
    return isSafe ? 0 : 1;
  }

  private static Result runOnRejoinDb(Path directory, int rolledBackCount)
      throws IOException, InterruptedException {
    try (LocalCluster cluster = TemporaryCluster.start(directory, 0);
        RejoinClient client = ClusterClients.createBuilder(cluster.getConfig(), null).build()) {
      return new RollbackExperiment(new LocalBenchCluster(cluster), new ClientSender(client, true))
          .run(rolledBackCount);
    }
  }

  private static Result runOnEtcd(Path directory, int rolledBackCount)
      throws IOException, InterruptedException {
    try (var cluster =
        new EtcdCluster(PeerCommand.Etcd.PROGRAM, directory, EtcdClient.DEFAULT_ATTEMPT_TIMEOUT)) {
      cluster.startAll();
      return new RollbackExperiment(cluster, cluster.getSender()).run(rolledBackCount);
    }
  }

  private static void printRow(String system, int rolledBackCount, Result result) {
    System.out.printf(
        "| %s | %d of 5 | %s | %s |%n",
        system, rolledBackCount, result.withoutIntactCopy(), result.withAllMembers());
  }
}
