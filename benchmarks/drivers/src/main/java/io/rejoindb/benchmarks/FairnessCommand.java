package io.rejoindb.benchmarks;

import io.rejoindb.benchmarks.cluster.TemporaryCluster;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.platform.disk.Directories;
import io.rejoindb.testbed.cluster.LocalCluster;
import io.rejoindb.testbed.hostile.HeavyInput;
import io.rejoindb.testbed.hostile.HeavyInputRunner;
import io.rejoindb.testbed.hostile.LatencyProbe;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "fairness",
    description = {
      "Measure small requests beside each kind of heavy traffic, on one local group.",
      "Exits with 1 after a wrong reply, a refused small request or an election."
    })
final class FairnessCommand implements Callable<Integer> {
  private static final int PROBE_VALUE_BYTES = 1 << 10;

  /** Covers the time in which the replicas apply the last entries of an input. */
  private static final Duration TRAILING_DURATION = Duration.ofMillis(500);

  @Option(names = "--inputs", split = ",", description = "Any of ${COMPLETION-CANDIDATES}.")
  List<HeavyInput> inputs = List.of(HeavyInput.values());

  @Option(names = "--seed", description = "The seed of the generator.")
  long seed = 1;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path directory = TemporaryCluster.createDirectory();
    try (LocalCluster cluster = TemporaryCluster.start(directory, 1)) {
      System.out.println(
          "| Input | Seconds | p50 ms | p99 ms | Corrected p99 ms | Maximum ms | Refusals | Elections |");
      System.out.println("| --- ".repeat(8) + "|");
      boolean hasPassed = true;
      int startLineCount = readLogLines(cluster).size();
      try {
        for (HeavyInput input : inputs) {
          hasPassed &= measureInput(cluster, input);
        }
      } finally {
        readLogLines(cluster).stream().skip(startLineCount).forEach(System.err::println);
      }
      return hasPassed ? 0 : 1;
    } finally {
      Directories.deleteTree(directory);
    }
  }

  private boolean measureInput(LocalCluster cluster, HeavyInput input)
      throws IOException, InterruptedException {
    Address address = cluster.getProcess(cluster.waitForLeader(new GroupId(0))).getAddress();
    InetSocketAddress leader = new InetSocketAddress(address.host(), address.port());
    long startElectionCount = countElections(cluster);
    HeavyInputRunner.Traffic traffic = new HeavyInputRunner(leader, seed).prepareInput(input);
    long startNanos = System.nanoTime();
    LatencyProbe probe = LatencyProbe.start(leader, "{probe}", PROBE_VALUE_BYTES);
    try (probe) {
      traffic.sendRequests();
      Thread.sleep(TRAILING_DURATION);
    }
    long electionCount = countElections(cluster) - startElectionCount;
    Histogram micros = probe.getLatencyMicros();
    Histogram correctedMicros =
        micros.copyCorrectedForCoordinatedOmission(
            TimeUnit.MICROSECONDS.convert(LatencyProbe.INTERVAL));
    System.out.printf(
        "| %s | %.1f | %.1f | %.1f | %.0f | %.0f | %d | %d |%n",
        input,
        (System.nanoTime() - startNanos) / 1e9,
        micros.getValueAtPercentile(50) / 1e3,
        micros.getValueAtPercentile(99) / 1e3,
        correctedMicros.getValueAtPercentile(99) / 1e3,
        micros.getMaxValue() / 1e3,
        probe.getRefusals().size(),
        electionCount);
    probe.getViolations().forEach(System.err::println);
    return probe.getViolations().isEmpty() && probe.getRefusals().isEmpty() && electionCount == 0;
  }

  private static long countElections(LocalCluster cluster) {
    return readLogLines(cluster).stream()
        .filter(line -> line.contains(" event=BECAME_LEADER "))
        .count();
  }

  /** Returns the events of all processes, in the order of their timestamps. */
  private static List<String> readLogLines(LocalCluster cluster) {
    return cluster.getAllProcesses().stream()
        .flatMap(process -> process.readLog().lines())
        .filter(line -> line.contains(" event="))
        .sorted()
        .toList();
  }
}
