package io.rejoindb.controller.core;

import io.rejoindb.admin.protocol.ResourceUsage;
import io.rejoindb.admin.status.GroupStatus;
import io.rejoindb.admin.status.GroupTraffic;
import io.rejoindb.admin.status.MemberStatus;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides when to run a rebalance. Its planner decides which slots move. */
public final class BalanceRules {
  /** Well above the planner's tolerance of 10%, so that a rebalance does not cause the next. */
  private static final double MAX_RATIO_TO_MEAN = 1.5;

  private static final double MAX_RATIO_ON_HALF_FULL_DISK = 1.2;
  private static final double MIN_REQUESTS_PER_SECOND = 1_000;
  private static final long MIN_DATA_BYTES = 256 << 20;

  private final long delay;
  private @Nullable Long imbalanceStartTime;

  /** {@code delay} is for how long a healthy cluster must be uneven. */
  public BalanceRules(Duration delay) {
    this.delay = delay.toNanos();
  }

  /** Returns the reason for a rebalance if one is due. The next is then a whole delay away. */
  public Optional<String> decide(List<GroupStatus> groups, long now) {
    Optional<String> reason =
        groups.stream().allMatch(group -> group.healthy() && group.moves().isEmpty())
            ? findHotGroup(groups).or(() -> findFullGroup(groups))
            : Optional.empty();
    if (reason.isPresent() && imbalanceStartTime == null) {
      imbalanceStartTime = now;
    }
    if (reason.isPresent() && imbalanceStartTime != null && now - imbalanceStartTime < delay) {
      return Optional.empty();
    }
    imbalanceStartTime = null;
    return reason;
  }

  private static Optional<String> findHotGroup(List<GroupStatus> groups) {
    double mean = computeMean(groups, BalanceRules::getRequestRate);
    return groups.stream()
        .max(Comparator.comparingDouble(BalanceRules::getRequestRate))
        .filter(group ->
            getRequestRate(group) > Math.max(MIN_REQUESTS_PER_SECOND, MAX_RATIO_TO_MEAN * mean))
        .map(group -> formatReason(group, "requests per second", getRequestRate(group), mean));
  }

  private static Optional<String> findFullGroup(List<GroupStatus> groups) {
    double mean = computeMean(groups, BalanceRules::getDataBytes);
    return groups.stream()
        .filter(group -> getDataBytes(group) > Math.max(MIN_DATA_BYTES, getMaxRatio(group) * mean))
        .findFirst()
        .map(group -> formatReason(group, "bytes of records", getDataBytes(group), mean));
  }

  private static double getMaxRatio(GroupStatus group) {
    return streamDisks(group).anyMatch(disk -> disk.freeBytes() < disk.totalBytes() / 2)
        ? MAX_RATIO_ON_HALF_FULL_DISK
        : MAX_RATIO_TO_MEAN;
  }

  private static double getRequestRate(GroupStatus group) {
    GroupTraffic traffic = group.traffic();
    return traffic == null ? 0 : traffic.readsPerSecond() + traffic.writesPerSecond();
  }

  /** The smallest store has the fewest rows that await compaction. */
  private static double getDataBytes(GroupStatus group) {
    return streamDisks(group).mapToDouble(ResourceUsage.Disk::dataBytes).min().orElse(0);
  }

  private static Stream<ResourceUsage.Disk> streamDisks(GroupStatus group) {
    return group.members().stream()
        .filter(member -> !member.witness())
        .map(MemberStatus::usage)
        .filter(Objects::nonNull)
        .map(ResourceUsage::disk)
        .filter(Objects::nonNull);
  }

  private static double computeMean(List<GroupStatus> groups, ToDoubleFunction<GroupStatus> value) {
    return groups.stream().mapToDouble(value).average().orElse(0);
  }

  private static String formatReason(GroupStatus group, String unit, double value, double mean) {
    return String.format(
        Locale.ROOT, "group %s has %,.0f %s, and the mean is %,.0f", group.id(), value, unit, mean);
  }
}
