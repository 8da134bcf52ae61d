package io.rejoindb.admin.status;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Ranks groups by their recent traffic, for a terminal. */
final class TrafficText {
  private static final int MAX_ROW_COUNT = 5;
  private static final String ROW_FORMAT = "  %5s %12s %11s %9s %9s %9s  %s\n";

  private TrafficText() {}

  /** Returns "" for an idle cluster. One ranking suffices if it has every group with traffic. */
  static String formatRankings(List<GroupStatus> groups, boolean showAll) {
    List<GroupStatus> active =
        groups.stream()
            .filter(group -> group.traffic() != null && group.traffic().getRequestsPerSecond() > 0)
            .toList();
    int rowCount = showAll ? active.size() : MAX_ROW_COUNT;
    String slowest =
        formatRanking("Slowest groups", active, GroupTraffic::getMaxP99Millis, rowCount);
    if (active.size() <= rowCount) {
      return slowest;
    }
    List<GroupStatus> failing =
        active.stream().filter(group -> getTraffic(group).errorsPerSecond() > 0).toList();
    return slowest
        + formatRanking("Busiest groups", active, GroupTraffic::getRequestsPerSecond, rowCount)
        + formatRanking(
            "Groups with the most errors", failing, GroupTraffic::errorsPerSecond, rowCount);
  }

  private static String formatRanking(
      String title,
      List<GroupStatus> groups,
      ToDoubleFunction<GroupTraffic> sortKey,
      int rowCount) {
    if (groups.isEmpty()) {
      return "";
    }
    return "\n"
        + title
        + " of the last 10 to 15 s:\n"
        + ROW_FORMAT.formatted(
            "group", "write p99 ms", "read p99 ms", "writes/s", "reads/s", "errors/s", "leader")
        + groups.stream()
            .sorted(
                Comparator.comparing(
                    TrafficText::getTraffic, Comparator.comparingDouble(sortKey).reversed()))
            .limit(rowCount)
            .map(TrafficText::formatRow)
            .collect(Collectors.joining());
  }

  private static String formatRow(GroupStatus group) {
    GroupTraffic traffic = getTraffic(group);
    return ROW_FORMAT.formatted(
        group.id(),
        formatNumber(traffic.writeP99Millis()),
        formatNumber(traffic.readP99Millis()),
        formatNumber(traffic.writesPerSecond()),
        formatNumber(traffic.readsPerSecond()),
        formatNumber(traffic.errorsPerSecond()),
        Objects.toString(group.leader(), "-")
            + (group.standby() == null ? "" : " (standby " + group.standby() + ")"));
  }

  private static String formatNumber(@Nullable Double value) {
    return value == null ? "-" : String.format(Locale.ROOT, "%.1f", value);
  }

  private static GroupTraffic getTraffic(GroupStatus group) {
    return requireNonNull(group.traffic());
  }
}
