package io.rejoindb.benchmarks.operations;

import io.rejoindb.benchmarks.cluster.TemporaryCluster;
import io.rejoindb.client.RejoinClient;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.platform.disk.Directories;
import io.rejoindb.testbed.cluster.LocalCluster;
import io.rejoindb.testbed.load.ClusterClients;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Switches tokens on and off in one running group. Separate runs differ by more than the cost that
 * is to be measured, while adjacent phases share their compiled code, store and machine load.
 */
@Command(
    name = "exactly-once",
    description = "Measure what tokens cost in write throughput, in alternating phases.")
public final class ExactlyOnceCommand implements Callable<Integer> {
  private static final int WARM_UP_ROUND_COUNT = 8;
  private static final int ROUND_COUNT = 30;

  /** The 97.5th percentile of Student's t distribution for {@link #ROUND_COUNT} samples. */
  private static final double T_QUANTILE = 2.045;

  @Option(
      names = "--phase-duration",
      paramLabel = "DURATION",
      description = "Each of 30 rounds has four phases of this duration (default: 400ms).")
  Duration phaseDuration = Duration.ofMillis(400);

  @Option(
      names = "--concurrency",
      paramLabel = "N",
      description = "Writes in flight (default: ${DEFAULT-VALUE}).")
  int concurrency = 2048;

  @Option(
      names = "--value-size",
      paramLabel = "BYTES",
      description = "The size of the values (default: ${DEFAULT-VALUE}).")
  int valueSize = 1024;

  @Option(
      names = "--directory",
      paramLabel = "DIRECTORY",
      description = "Where the temporary cluster lives (default: ${DEFAULT-VALUE}).")
  Path parentDirectory = Path.of("/var/tmp");

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path directory = Files.createTempDirectory(parentDirectory, "rejoindb-experiment.");
    try (LocalCluster cluster =
            TemporaryCluster.start(directory, ClusterLayout.DEFAULT_WITNESSES_PER_GROUP);
        RejoinClient client = ClusterClients.createBuilder(cluster.getConfig(), null).build()) {
      WriteLoop loop = new WriteLoop(client, OperationsCommand.createValue(valueSize));
      loop.start(concurrency);
      runRounds(loop, WARM_UP_ROUND_COUNT);
      printResult(runRounds(loop, ROUND_COUNT));
    } finally {
      Directories.deleteTree(directory);
    }
    return 0;
  }

  private record Round(double plainRate, double exactlyOnceRate) {}

  /** The order of a round's phases cancels a steady drift. */
  private Round[] runRounds(WriteLoop loop, int count) throws InterruptedException {
    Round[] rounds = new Round[count];
    for (int index = 0; index < count; index++) {
      double plainSum = loop.measureRate(false, phaseDuration);
      double exactlyOnceSum = loop.measureRate(true, phaseDuration);
      exactlyOnceSum += loop.measureRate(true, phaseDuration);
      plainSum += loop.measureRate(false, phaseDuration);
      rounds[index] = new Round(plainSum / 2, exactlyOnceSum / 2);
    }
    return rounds;
  }

  private static void printResult(Round[] rounds) {
    double plainRate = Arrays.stream(rounds).mapToDouble(Round::plainRate).sum() / rounds.length;
    double exactlyOnceRate =
        Arrays.stream(rounds).mapToDouble(Round::exactlyOnceRate).sum() / rounds.length;
    double meanLoss = plainRate - exactlyOnceRate;
    double sumOfSquares =
        Arrays.stream(rounds)
            .mapToDouble(round -> Math.pow(round.plainRate - round.exactlyOnceRate - meanLoss, 2))
            .sum();
    double margin = T_QUANTILE * Math.sqrt(sumOfSquares / (rounds.length - 1) / rounds.length);
    System.out.printf(
        Locale.ROOT,
        "%,.0f writes/s without tokens, %,.0f with: a cost of %.1f%% +/- %.1f (95%% confidence)%n",
        plainRate,
        exactlyOnceRate,
        100 * meanLoss / plainRate,
        100 * margin / plainRate);
  }
}
