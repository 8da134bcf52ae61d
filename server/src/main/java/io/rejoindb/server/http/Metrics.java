package io.rejoindb.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.rejoindb.admin.protocol.ProcessStatus;
import io.rejoindb.admin.status.StopSafety;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Report;
import io.rejoindb.consensus.model.Role;
import io.rejoindb.consensus.model.Seat;
import io.rejoindb.consensus.status.FollowerStatus;
import io.rejoindb.consensus.status.RecoveryObstacle;
import io.rejoindb.consensus.status.ReplicaStatus;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The Prometheus metrics of one process, derived from its status when they are scraped. */
final class Metrics {
  private final Map<String, GaugeSnapshot.Builder> gauges = new LinkedHashMap<>();

  private Metrics() {}

  static HttpResult format(ProcessStatus status) {
    Metrics metrics = new Metrics();
    Labels labels = Labels.of("member", status.name().value());
    for (ProcessStatus.State state : ProcessStatus.State.values()) {
      metrics.addFlag(
          "process_state",
          "1 for the present state of the process.",
          labels.add("state", state.name().toLowerCase(Locale.ROOT)),
          state == status.state());
    }
    for (ProcessStatus.Core core : status.cores()) {
      metrics.addCore(labels.add("group", core.group().toString()), core.status());
    }
    return new HttpResult(
        HttpResponseStatus.OK, PrometheusTextFormatWriter.CONTENT_TYPE, metrics.formatText());
  }

  private void addCore(Labels labels, ReplicaStatus core) {
    Report report = core.report();
    addFlag(
        "proven", "1 if the process is a proven voter.", labels, report.has(Report.Flag.PROVEN));
    addFlag("serving", "1 if the process is the serving leader.", labels, core.serving());
    addFlag(
        "storage_stalled",
        "1 if a write exceeds timing.storage_timeout.",
        labels,
        report.has(Report.Flag.STALLED));
    addGauge("term", "The current term.", labels, report.term().value());
    addGauge(
        "last_index",
        "The index of the last log entry.",
        labels,
        report.lastPosition().index().value());
    addGauge(
        "commit_index",
        "The highest index known to be committed.",
        labels,
        core.commitPosition().index().value());
    addGauge(
        "applied_index",
        "The highest index in the record store.",
        labels,
        core.appliedIndex().value());
    if (core.serving()) {
      addLeader(labels, core);
    }
    RecoveryObstacle obstacle = core.obstacle();
    if (obstacle != null && obstacle.kind() == RecoveryObstacle.Kind.WAITING_FOR_MEMBERS) {
      for (MemberName name : obstacle.members()) {
        addFlag(
            "waiting_for_member",
            "1 for each member that recovery waits for.",
            labels.add("awaited", name.value()),
            true);
      }
    }
  }

  private void addLeader(Labels labels, ReplicaStatus core) {
    addGauge(
        "spare_voters",
        "Responsive voters beyond the quorum; from the leader.",
        labels,
        StopSafety.countSpareVoters(core, Set.of()));
    // Twins share a name, and a label set may occur only once.
    Map<MemberName, Long> lagByName = new TreeMap<>();
    for (FollowerStatus follower : core.followers()) {
      if (follower.role() != Role.ABSENT && !isWitness(core, follower.peer().name())) {
        long lag = core.commitPosition().index().value() - follower.matchIndex().value();
        lagByName.merge(follower.peer().name(), Math.max(0, lag), Math::min);
      }
    }
    lagByName.forEach((name, lag) ->
        addGauge(
            "follower_lag_entries",
            "Committed entries that a member lacks; from the leader.",
            labels.add("follower", name.value()),
            lag));
  }

  private static boolean isWitness(ReplicaStatus leader, MemberName name) {
    Seat seat = requireNonNull(leader.membership()).membership().findSeat(name);
    return seat != null && seat.isWitness();
  }

  private void addFlag(String name, String help, Labels labels, boolean value) {
    addGauge(name, help, labels, value ? 1 : 0);
  }

  private void addGauge(String name, String help, Labels labels, long value) {
    gauges
        .computeIfAbsent(name, _ -> GaugeSnapshot.builder().name("rejoindb_" + name).help(help))
        .dataPoint(GaugeDataPointSnapshot.builder().labels(labels).value((double) value).build());
  }

  private String formatText() {
    MetricSnapshots.Builder snapshots = MetricSnapshots.builder();
    gauges.values().forEach(gauge -> snapshots.metricSnapshot(gauge.build()));
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try {
      PrometheusTextFormatWriter.create().write(output, snapshots.build());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return output.toString(UTF_8);
  }
}
