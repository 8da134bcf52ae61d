package io.rejoindb.server.http;

import static java.util.Objects.requireNonNull;

import io.prometheus.metrics.model.snapshots.Labels;
import io.rejoindb.admin.protocol.ProcessDiagnostics;
import io.rejoindb.admin.protocol.ProcessFault;
import io.rejoindb.admin.protocol.ProcessStatus;
import io.rejoindb.admin.protocol.SlotsReport;
import io.rejoindb.admin.status.StopSafety;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Report;
import io.rejoindb.consensus.model.Role;
import io.rejoindb.consensus.model.Seat;
import io.rejoindb.consensus.status.FollowerStatus;
import io.rejoindb.consensus.status.MemberHealth;
import io.rejoindb.consensus.status.RecoveryObstacle;
import io.rejoindb.consensus.status.ReplicaStatus;
import io.rejoindb.http.HttpResult;
import io.rejoindb.http.MetricSet;
import io.rejoindb.server.volume.StorageMetrics;
import io.rejoindb.server.volume.TransferProgress;
import io.rejoindb.topology.GossipTraffic;
import io.rejoindb.transport.PeerTransport;
import io.rejoindb.transport.Purpose;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** The Prometheus metrics of one process, collected when they are scraped. */
final class Metrics {
  private final MetricSet samples = new MetricSet();

  private Metrics() {}

  static HttpResult format(
      ProcessStatus status,
      List<GroupId> groups,
      Instant startTime,
      PeerTransport transport,
      MetricSources sources) {
    Metrics metrics = new Metrics();
    Labels labels = Labels.of("member", status.name().value());
    for (ProcessStatus.State state : ProcessStatus.State.values()) {
      metrics.samples.addFlag(
          "process_state",
          "1 for the present state of the process.",
          labels.add("state", state.name().toLowerCase(Locale.ROOT)),
          state == status.state());
    }
    metrics.samples.addGauge(
        "process_start_time_seconds",
        "When the process had read its configuration, since the epoch.",
        labels,
        startTime.toEpochMilli() / 1e3);
    transport
        .getSecurity()
        .findCertificateExpiryTime()
        .ifPresent(time ->
            metrics.samples.addGauge(
                "certificate_expiry_time_seconds",
                "When the TLS certificate in use, or one of its issuers, expires, since the epoch.",
                labels,
                time.getEpochSecond()));
    metrics.addDiagnostics(labels, status);
    Optional.ofNullable(status.slots()).ifPresent(slots -> metrics.addSlots(labels, slots));
    Optional.ofNullable(status.usage())
        .ifPresent(new ResourceMetrics(metrics.samples, labels)::addUsage);
    for (ProcessStatus.Core core : status.cores()) {
      Labels coreLabels = labels.add("group", core.group().toString());
      metrics.addCore(coreLabels, core.status());
      core.status().health().stream()
          .filter(health -> health.peer().name().equals(status.name()))
          .findFirst()
          .ifPresent(health -> metrics.addHealth(coreLabels, health));
    }
    groups.stream()
        .filter(group -> status.cores().stream().noneMatch(core -> core.group().equals(group)))
        .forEach(group -> metrics.addProven(labels.add("group", group.toString()), false));
    sources.findStorageMetrics().ifPresent(storage -> metrics.addStorage(labels, storage));
    sources
        .findConnectionMetrics()
        .ifPresent(frontend -> metrics.samples.addClientMetrics(labels, frontend));
    sources.findTransferProgress().ifPresent(transfer -> metrics.addTransfer(labels, transfer));
    sources.findGossipTraffic().ifPresent(traffic -> metrics.addGossip(labels, traffic));
    for (Purpose purpose : Purpose.values()) {
      metrics.addConnections(
          labels, purpose.name().toLowerCase(Locale.ROOT), transport.getConnectionCount(purpose));
    }
    sources
        .findClientConnectionCount()
        .ifPresent(count -> metrics.addConnections(labels, "client", count));
    return metrics.samples.createResult();
  }

  private void addDiagnostics(Labels labels, ProcessStatus status) {
    for (ProcessFault.Kind kind : ProcessFault.Kind.values()) {
      samples.addFault(labels, kind, status.findFault(kind).isPresent());
    }
    ProcessDiagnostics diagnostics = requireNonNull(status.diagnostics());
    int settingsHash = new TreeMap<>(diagnostics.settings()).toString().hashCode();
    samples.addFlag(
        "configuration",
        "1, with the version and a hash of the settings that all processes should share.",
        labels
            .add("version", diagnostics.version())
            .add("settings", Integer.toHexString(settingsHash)),
        true);
  }

  private void addSlots(Labels labels, SlotsReport slots) {
    boolean isServing = slots.isLeader() && !slots.ownership().needsConfirmation();
    samples.addGauge(
        "served_slots",
        "The slots that the process serves as a leader.",
        labels.add("group", slots.group().toString()),
        isServing ? slots.ownership().getOwnedSlots().toBits().cardinality() : 0);
  }

  private void addProven(Labels labels, boolean isProven) {
    samples.addFlag("proven", "1 if the process is a proven voter.", labels, isProven);
  }

  private void addCore(Labels labels, ReplicaStatus core) {
    Report report = core.report();
    addProven(labels, report.has(Report.Flag.PROVEN));
    samples.addFlag("serving", "1 if the process is the serving leader.", labels, core.serving());
    samples.addFlag(
        "storage_stalled",
        "1 if a write exceeds timing.storage_timeout.",
        labels,
        report.has(Report.Flag.STALLED));
    samples.addGauge("term", "The current term.", labels, report.term().value());
    samples.addGauge(
        "last_index",
        "The index of the last log entry.",
        labels,
        report.lastPosition().index().value());
    samples.addGauge(
        "commit_index",
        "The highest index known to be committed.",
        labels,
        core.commitPosition().index().value());
    samples.addGauge(
        "applied_index",
        "The highest index in the record store.",
        labels,
        core.appliedIndex().value());
    if (core.clockSkewMicros() != null) {
      samples.addGauge(
          "clock_skew_seconds",
          "How far the wall clock is ahead of the median of the data voters.",
          labels,
          core.clockSkewMicros() / 1e6);
    }
    if (core.serving()) {
      addLeader(labels, core);
    }
    RecoveryObstacle obstacle = core.obstacle();
    if (obstacle != null && obstacle.kind().isResolvedByDeclaration()) {
      for (MemberName name : obstacle.members()) {
        samples.addFlag(
            "waiting_for_member",
            "1 for each member that recovery waits for.",
            labels.add("awaited", name.value()),
            true);
      }
    }
  }

  private void addHealth(Labels labels, MemberHealth health) {
    samples.addFlag(
        "slow",
        "1 if the process finds itself much slower than its peers.",
        labels,
        health.degradedReason() != null);
    Map.of(
            "sync",
            health.latencies().syncNanos(),
            "round_trip",
            health.latencies().roundTripNanos(),
            "retransmission",
            health.latencies().retransmissionNanos(),
            "scheduling",
            health.latencies().schedulingNanos())
        .forEach((cause, nanos) ->
            samples.addGauge(
                "delay_seconds",
                "Recent median of a delay that the process measures.",
                labels.add("cause", cause),
                nanos / MetricSet.NANOS_PER_SECOND));
  }

  private void addLeader(Labels labels, ReplicaStatus core) {
    samples.addGauge(
        "spare_voters",
        "Responsive voters beyond the quorum; from the leader.",
        labels,
        StopSafety.countSpareVoters(core, Set.of()));
    // Duplicates share a name, and a label set may occur only once.
    Map<MemberName, Long> lagByName = new TreeMap<>();
    for (FollowerStatus follower : core.followers()) {
      if (follower.role() != Role.ABSENT && !isWitness(core, follower.peer().name())) {
        long lag = core.commitPosition().index().value() - follower.matchIndex().value();
        lagByName.merge(follower.peer().name(), Math.max(0, lag), Math::min);
      }
    }
    lagByName.forEach((name, lag) ->
        samples.addGauge(
            "follower_lag_entries",
            "Committed entries that a member lacks; from the leader.",
            labels.add("follower", name.value()),
            lag));
  }

  private static boolean isWitness(ReplicaStatus leader, MemberName name) {
    Seat seat = requireNonNull(leader.membership()).membership().findSeat(name);
    return seat != null && seat.isWitness();
  }

  private void addStorage(Labels labels, StorageMetrics storage) {
    samples.addCounter("syncs", "Batches written and synced.", labels, storage.getSyncCount());
    samples.addCounter(
        "sync_seconds",
        "Time that those batches took.",
        labels,
        storage.getSyncNanos() / MetricSet.NANOS_PER_SECOND);
    samples.addCounter(
        "slow_syncs",
        "Batches that took more than " + StorageMetrics.SLOW_SYNC_THRESHOLD.toMillis() + " ms.",
        labels,
        storage.getSlowSyncCount());
  }

  private void addGossip(Labels labels, GossipTraffic traffic) {
    samples.addCounter(
        "gossip_sent_messages", "Gossip messages sent.", labels, traffic.getSentMessageCount());
    samples.addCounter(
        "gossip_sent_bytes", "Gossip payload sent.", labels, traffic.getSentByteCount());
    samples.addCounter(
        "gossip_received_messages",
        "Gossip messages received.",
        labels,
        traffic.getReceivedMessageCount());
    samples.addCounter(
        "gossip_received_bytes",
        "Gossip payload received.",
        labels,
        traffic.getReceivedByteCount());
  }

  private void addConnections(Labels labels, String purpose, int connectionCount) {
    samples.addGauge(
        "connections", "Open connections.", labels.add("purpose", purpose), connectionCount);
  }

  private void addTransfer(Labels labels, TransferProgress transfer) {
    samples.addGauge(
        "snapshot_copied_bytes",
        "Received part of the snapshot being copied.",
        labels,
        transfer.completedBytes());
    samples.addGauge(
        "snapshot_size_bytes", "Size of the snapshot being copied.", labels, transfer.totalBytes());
  }
}
