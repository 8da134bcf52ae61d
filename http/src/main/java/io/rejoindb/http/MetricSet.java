package io.rejoindb.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.rejoindb.admin.protocol.ProcessFault;
import io.rejoindb.connection.metrics.ConnectionCounter;
import io.rejoindb.connection.metrics.ConnectionMetrics;
import io.rejoindb.connection.metrics.LatencyHistogram;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;

/** The samples of one scrape, in the Prometheus text format. Names get the prefix rejoindb_. */
public final class MetricSet {
  public static final double NANOS_PER_SECOND = 1e9;
  private static final String PREFIX = "rejoindb_";

  private final Map<String, GaugeSnapshot.Builder> gauges = new HashMap<>();
  private final MetricSnapshots.Builder snapshots = MetricSnapshots.builder();

  public void addFlag(String name, String help, Labels labels, boolean value) {
    addGauge(name, help, labels, value ? 1 : 0);
  }

  /** May be called for one name with several label sets. */
  public void addGauge(String name, String help, Labels labels, Number value) {
    gauges
        .computeIfAbsent(name, _ -> GaugeSnapshot.builder().name(PREFIX + name).help(help))
        .dataPoint(
            GaugeDataPointSnapshot.builder().labels(labels).value(value.doubleValue()).build());
  }

  public void addCounter(String name, String help, Labels labels, Number value) {
    var dataPoint =
        CounterDataPointSnapshot.builder().labels(labels).value(value.doubleValue()).build();
    snapshots.metricSnapshot(
        CounterSnapshot.builder().name(PREFIX + name).help(help).dataPoint(dataPoint).build());
  }

  public void addHistogram(String name, String help, Labels labels, LatencyHistogram histogram) {
    ClassicHistogramBuckets.Builder buckets = ClassicHistogramBuckets.builder();
    long count = 0;
    for (int index = 0; index < LatencyHistogram.BUCKET_COUNT; index++) {
      count += histogram.getCount(index);
      // Each exported bucket is a time series, so only the powers of two are exported.
      if (index % LatencyHistogram.BUCKETS_PER_DOUBLING == 0) {
        buckets.bucket(LatencyHistogram.getUpperBoundNanos(index) / NANOS_PER_SECOND, count);
        count = 0;
      }
    }
    buckets.bucket(Double.POSITIVE_INFINITY, count);
    var dataPoint =
        HistogramDataPointSnapshot.builder()
            .labels(labels)
            .classicHistogramBuckets(buckets.build())
            .sum(histogram.getSumNanos() / NANOS_PER_SECOND)
            .build();
    snapshots.metricSnapshot(
        HistogramSnapshot.builder().name(PREFIX + name).help(help).dataPoint(dataPoint).build());
  }

  public void addFault(Labels labels, ProcessFault.Kind kind, boolean isPresent) {
    addFlag(
        "fault",
        "1 while the process reports a fault of this kind.",
        labels.add("kind", kind.name().toLowerCase(Locale.ROOT)),
        isPresent);
  }

  public void addClientMetrics(Labels labels, ConnectionMetrics clients) {
    for (ConnectionCounter counter : ConnectionCounter.values()) {
      addCounter(
          "client_" + counter.name().toLowerCase(Locale.ROOT),
          counter.getDescription(),
          labels,
          clients.getCount(counter));
    }
    addHistogram(
        "read_seconds",
        "Time from a read's arrival to its reply.",
        labels,
        clients.getReadLatency());
    addHistogram(
        "write_seconds",
        "Time from a write's arrival to its reply.",
        labels,
        clients.getWriteLatency());
  }

  public HttpResult createResult() {
    gauges.values().forEach(gauge -> snapshots.metricSnapshot(gauge.build()));
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try {
      PrometheusTextFormatWriter.create().write(output, snapshots.build());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new HttpResult(
        HttpResponseStatus.OK, PrometheusTextFormatWriter.CONTENT_TYPE, output.toString(UTF_8));
  }
}
