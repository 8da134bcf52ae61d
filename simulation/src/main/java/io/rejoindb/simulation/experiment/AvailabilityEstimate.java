package io.rejoindb.simulation.experiment;

import io.rejoindb.simulation.experiment.Episode.Category;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;

/** Sums the measured loss of every episode, weighted by its yearly rate. */
public final class AvailabilityEstimate {
  private static final int MAX_WITNESS_COUNT = 2;

  private AvailabilityEstimate() {}

  /** Returns the seconds per year in which one group acknowledges no write. */
  public static String formatTable() {
    // Column 0 is plain Raft, and column 1 + n has n witnesses.
    Map<Category, double[]> rows = new EnumMap<>(Category.class);
    double[] totals = new double[MAX_WITNESS_COUNT + 2];
    for (int witnessCount = 0; witnessCount <= MAX_WITNESS_COUNT; witnessCount++) {
      List<Episode> episodes = Episode.listAll(witnessCount);
      List<EpisodeRun.Loss> losses = measureLosses(episodes, witnessCount);
      for (int i = 0; i < episodes.size(); i++) {
        Episode episode = episodes.get(i);
        double[] row = rows.computeIfAbsent(episode.category(), _ -> new double[totals.length]);
        for (double[] sums : List.of(row, totals)) {
          sums[0] += witnessCount == 0 ? episode.yearlyRate() * losses.get(i).raftSeconds() : 0;
          sums[1 + witnessCount] += episode.yearlyRate() * losses.get(i).seconds();
        }
      }
    }
    StringBuilder table =
        new StringBuilder(
            """
            | Seconds per group and year | Plain Raft | No witness | One witness | Two witnesses |
            | --- | --- | --- | --- | --- |\
            """);
    rows.forEach((category, row) -> table.append(formatRow(category.toString(), row)));
    return table.append(formatRow("TOTAL", totals)).toString();
  }

  private static List<EpisodeRun.Loss> measureLosses(List<Episode> episodes, int witnessCount) {
    return IntStream.range(0, episodes.size())
        .parallel()
        .mapToObj(i -> EpisodeRun.measureLoss(episodes.get(i), i, witnessCount))
        .toList();
  }

  private static String formatRow(String label, double[] seconds) {
    return String.format(
        Locale.ROOT,
        "%n| %s | %.1f | %.1f | %.1f | %.1f |",
        label.toLowerCase(Locale.ROOT).replace('_', ' '),
        seconds[0],
        seconds[1],
        seconds[2],
        seconds[3]);
  }
}
