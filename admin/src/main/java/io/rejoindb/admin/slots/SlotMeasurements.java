package io.rejoindb.admin.slots;

import io.rejoindb.admin.AdminClient;
import io.rejoindb.admin.Parallel;
import io.rejoindb.admin.Poller;
import io.rejoindb.admin.protocol.SlotUsageReport;
import io.rejoindb.admin.status.Observation;
import io.rejoindb.admin.status.StatusText;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import org.jspecify.annotations.Nullable;

/** The estimated size and load of every slot. */
final class SlotMeasurements {
  /** A write costs a leader about as much as this many reads. */
  private static final int READS_PER_WRITE = 3;

  /** A restart loses a replica's counters, and so at most this much of the sample. */
  private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(2);

  final long[] sizeBytes = new long[ClusterLayout.SLOT_COUNT];

  /** In reads per second. */
  final double[] loads = new double[ClusterLayout.SLOT_COUNT];

  long sumSizeBytes(SlotSet slots) {
    return slots.toBits().stream().mapToLong(slot -> sizeBytes[slot]).sum();
  }

  double sumLoad(SlotSet slots) {
    return slots.toBits().stream().mapToDouble(slot -> loads[slot]).sum();
  }

  /** Asks the leader of each of {@code groups}, until it answers. */
  void measureSizes(AdminClient client, Collection<GroupId> groups, Poller poller) {
    Set<GroupId> pendingGroups = new ConcurrentSkipListSet<>(groups);
    while (true) {
      OwnershipSurvey survey = OwnershipSurvey.surveyGroups(client, pendingGroups);
      Parallel.map(
          survey.getGroups(),
          group -> tryMeasureSizes(client, survey, group) && pendingGroups.remove(group));
      if (pendingGroups.isEmpty()) {
        return;
      }
      poller.waitFor("the slot sizes of group " + StatusText.formatNames(pendingGroups));
    }
  }

  private boolean tryMeasureSizes(AdminClient client, OwnershipSurvey survey, GroupId group) {
    Optional<SlotUsageReport> report = client.fetchSlotUsage(survey.getLeader(group), true);
    report.stream()
        .flatMap(usage -> usage.slots().stream())
        .forEach(usage -> sizeBytes[usage.slot()] = usage.sizeBytes());
    return report.isPresent();
  }

  /** Sums the traffic of all replicas, because leaders may change meanwhile. */
  void measureLoads(AdminClient client, OwnershipSurvey survey, Duration sampleTime)
      throws InterruptedException {
    List<Observation> replicas =
        survey.getGroups().stream().flatMap(group -> survey.getReplicas(group).stream()).toList();
    Map<MemberName, Map<Integer, Long>> lastTotals = new HashMap<>();
    long intervalCount = Math.max(1, sampleTime.dividedBy(SAMPLE_INTERVAL));
    long startNanos = System.nanoTime();
    for (long index = 0; index <= intervalCount; index++) {
      Thread.sleep(index == 0 ? Duration.ZERO : sampleTime.dividedBy(intervalCount));
      var reports =
          Parallel.map(replicas, replica -> client.fetchSlotUsage(replica, false)).iterator();
      for (Observation replica : replicas) {
        reports
            .next()
            .map(SlotMeasurements::computeTotals)
            .ifPresent(totals -> addIncreases(lastTotals.put(replica.name(), totals), totals));
      }
    }
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    Arrays.setAll(loads, slot -> loads[slot] / seconds);
  }

  private static Map<Integer, Long> computeTotals(SlotUsageReport report) {
    Map<Integer, Long> totals = new HashMap<>();
    report
        .slots()
        .forEach(usage ->
            totals.put(
                usage.slot(), usage.requestCount() + (READS_PER_WRITE - 1) * usage.writeCount()));
    return totals;
  }

  private void addIncreases(@Nullable Map<Integer, Long> previous, Map<Integer, Long> current) {
    if (previous != null) {
      current.forEach((slot, total) ->
          loads[slot] += (double) Math.max(0, total - previous.getOrDefault(slot, 0L)));
    }
  }
}
