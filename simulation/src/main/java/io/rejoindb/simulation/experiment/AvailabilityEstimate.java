package io.rejoindb.simulation.experiment;

import io.rejoindb.simulation.experiment.Episode.Category;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;

/** Sums the measured loss of every episode, weighted by its yearly rate. */
public final class AvailabilityEstimate {
  private record Setup(int witnessCount, boolean trustsWitness) {}

  private static final List<Setup> SETUPS =
      List.of(new Setup(0, false), new Setup(1, false), new Setup(1, true), new Setup(2, true));

  private AvailabilityEstimate() {}

  /** Returns the seconds per year in which one group acknowledges no write. */
  public static String formatTable() {
    // Column 0 is plain Raft, and column 1 + n has setup n.
    Map<Category, double[]> rows = new EnumMap<>(Category.class);
    double[] totals = new double[SETUPS.size() + 1];
    for (int column = 1; column < totals.length; column++) {
      Setup setup = SETUPS.get(column - 1);
      List<Episode> episodes = Episode.listAll(setup.witnessCount());
      List<EpisodeRun.Loss> losses = measureLosses(episodes, setup);
      for (int i = 0; i < episodes.size(); i++) {
        Episode episode = episodes.get(i);
        double[] row = rows.computeIfAbsent(episode.category(), _ -> new double[totals.length]);
        for (double[] sums : List.of(row, totals)) {
          sums[0] += column == 1 ? episode.yearlyRate() * losses.get(i).raftSeconds() : 0;
          sums[column] += episode.yearlyRate() * losses.get(i).seconds();
        }
      }
    }
    StringBuilder table =
        new StringBuilder(
            """
            | Seconds per group and year | Plain Raft | No witness | One witness | One trusted witness | Two trusted witnesses |
            | --- | --- | --- | --- | --- | --- |\
            """);
    rows.forEach((category, row) -> table.append(formatRow(category.toString(), row)));
    return table.append(formatRow("TOTAL", totals)).toString();
  }

  private static List<EpisodeRun.Loss> measureLosses(List<Episode> episodes, Setup setup) {
    return IntStream.range(0, episodes.size())
        .parallel()
        .mapToObj(i ->
            EpisodeRun.measureLoss(episodes.get(i), i, setup.witnessCount(), setup.trustsWitness()))
        .toList();
  }

  private static String formatRow(String label, double[] seconds) {
    return String.format(
        Locale.ROOT,
        "%n| %s | %.1f | %.1f | %.1f | %.1f | %.1f |",
        label.toLowerCase(Locale.ROOT).replace('_', ' '),
        seconds[0],
        seconds[1],
        seconds[2],
        seconds[3],
        seconds[4]);
  }
}
