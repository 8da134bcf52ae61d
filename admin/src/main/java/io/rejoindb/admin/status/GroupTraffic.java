package io.rejoindb.admin.status;

import io.rejoindb.admin.protocol.ProcessStatus;
import io.rejoindb.admin.protocol.RecentTraffic;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The data requests of a group's last 10 to 15 s. It sums all members, and so spans a leader
 * change. If a member's part is missing, the rates of reads and writes are those of the leader
 * since it started to serve. A percentile is null without a successful request.
 */
public record GroupTraffic(
    double writesPerSecond,
    double readsPerSecond,
    double errorsPerSecond,
    @Nullable Double writeP50Millis,
    @Nullable Double writeP99Millis,
    @Nullable Double readP50Millis,
    @Nullable Double readP99Millis) {

  /** A process with a shorter window has restarted, and lost the counts of its predecessor. */
  private static final long MIN_WINDOW_MILLIS = 10_000;

  /** Returns null if the members that answered do not determine the rates. */
  static @Nullable GroupTraffic sumMembers(GroupView view) {
    List<RecentTraffic> parts =
        view.observations().stream().flatMap(member -> findTraffic(member).stream()).toList();
    List<RecentTraffic> rateParts = isWindowComplete(view) ? parts : listLeaderTraffic(view);
    if (rateParts.isEmpty()) {
      return null;
    }
    return new GroupTraffic(
        computeRate(rateParts, part -> sumCounts(part.writeCountsByMicros())),
        computeRate(rateParts, part -> sumCounts(part.readCountsByMicros())),
        computeRate(parts, RecentTraffic::errorCount),
        computePercentile(parts, RecentTraffic::writeCountsByMicros, 50),
        computePercentile(parts, RecentTraffic::writeCountsByMicros, 99),
        computePercentile(parts, RecentTraffic::readCountsByMicros, 50),
        computePercentile(parts, RecentTraffic::readCountsByMicros, 99));
  }

  private static boolean isWindowComplete(GroupView view) {
    return view.findLeader().stream()
            .allMatch(leader -> findTraffic(leader.observation()).isPresent())
        && view.findDataObservations(member ->
                member.status() == null
                    || findTraffic(member)
                        .filter(part -> part.windowMillis() < MIN_WINDOW_MILLIS)
                        .isPresent())
            .isEmpty();
  }

  /** Returns the leader's traffic with the time for which it has served as the window, if known. */
  private static List<RecentTraffic> listLeaderTraffic(GroupView view) {
    RecentTraffic part =
        view.findLeader().flatMap(leader -> findTraffic(leader.observation())).orElse(null);
    Long servingMillis = part == null ? null : part.servingMillis();
    return part == null || servingMillis == null
        ? List.of()
        : List.of(
            new RecentTraffic(
                servingMillis,
                part.readCountsByMicros(),
                part.writeCountsByMicros(),
                part.errorCount(),
                servingMillis));
  }

  private static Optional<RecentTraffic> findTraffic(Observation member) {
    return Optional.ofNullable(member.status()).map(ProcessStatus::traffic);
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
