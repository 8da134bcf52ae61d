package io.rejoindb.admin.status;

import io.rejoindb.admin.protocol.ProcessStatus;
import io.rejoindb.admin.protocol.RecentTraffic;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The data requests of a group's last 10 to 15 s. It sums all members, and so spans a leader
 * change. A percentile is null without a successful request.
 */
public record GroupTraffic(
    double writesPerSecond,
    double readsPerSecond,
    double errorsPerSecond,
    @Nullable Double writeP50Millis,
    @Nullable Double writeP99Millis,
    @Nullable Double readP50Millis,
    @Nullable Double readP99Millis) {

  /** Returns null if no member reported its traffic. */
  static @Nullable GroupTraffic sumMembers(GroupView view) {
    List<RecentTraffic> parts =
        view.observations().stream()
            .map(Observation::status)
            .filter(Objects::nonNull)
            .map(ProcessStatus::traffic)
            .filter(Objects::nonNull)
            .toList();
    if (parts.isEmpty()) {
      return null;
    }
    return new GroupTraffic(
        computeRate(parts, part -> sumCounts(part.writeCountsByMicros())),
        computeRate(parts, part -> sumCounts(part.readCountsByMicros())),
        computeRate(parts, RecentTraffic::errorCount),
        computePercentile(parts, RecentTraffic::writeCountsByMicros, 50),
        computePercentile(parts, RecentTraffic::writeCountsByMicros, 99),
        computePercentile(parts, RecentTraffic::readCountsByMicros, 50),
        computePercentile(parts, RecentTraffic::readCountsByMicros, 99));
  }

  double getRequestsPerSecond() {
    return writesPerSecond + readsPerSecond + errorsPerSecond;
  }

  double getMaxP99Millis() {
    return Math.max(
        Objects.requireNonNullElse(writeP99Millis, 0.0),
        Objects.requireNonNullElse(readP99Millis, 0.0));
  }

  private static double computeRate(
      List<RecentTraffic> parts, ToLongFunction<RecentTraffic> countGetter) {
    return parts.stream()
        .mapToDouble(part -> 1e3 * countGetter.applyAsLong(part) / part.windowMillis())
        .sum();
  }

  private static @Nullable Double computePercentile(
      List<RecentTraffic> parts,
      Function<RecentTraffic, Map<Long, Long>> histogramGetter,
      int percent) {
    Map<Long, Long> countsByMicros = new TreeMap<>();
    for (RecentTraffic part : parts) {
      histogramGetter
          .apply(part)
          .forEach((micros, count) -> countsByMicros.merge(micros, count, Long::sum));
    }
    long remainingCount = Math.ceilDiv(percent * sumCounts(countsByMicros), 100);
    for (Map.Entry<Long, Long> bucket : countsByMicros.entrySet()) {
      remainingCount -= bucket.getValue();
      if (remainingCount <= 0) {
        return bucket.getKey() / 1e3;
      }
    }
    return null;
  }

  private static long sumCounts(Map<Long, Long> countsByMicros) {
    return countsByMicros.values().stream().mapToLong(Long::longValue).sum();
  }
}
