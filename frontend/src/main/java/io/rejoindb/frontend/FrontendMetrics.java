package io.rejoindb.frontend;

import java.util.concurrent.atomic.AtomicLongArray;

/** The totals of client connections since the process started. One thread counts; any reads. */
public final class FrontendMetrics {
  private final AtomicLongArray counts = new AtomicLongArray(FrontendCounter.values().length);
  private final LatencyHistogram readLatency = new LatencyHistogram();
  private final LatencyHistogram writeLatency = new LatencyHistogram();
  private final ExchangeRecorder recorder = new ExchangeRecorder();

  FrontendMetrics() {}

  public long getCount(FrontendCounter counter) {
    return counts.getOpaque(counter.ordinal());
  }

  /** Returns the times from the arrival of a read to its reply, for reads without an error. */
  public LatencyHistogram getReadLatency() {
    return readLatency;
  }

  /** Returns the times from the arrival of a write to its reply, for writes without an error. */
  public LatencyHistogram getWriteLatency() {
    return writeLatency;
  }

  /** Returns the recorder of one loop, which {@link #addAll} does not sum. */
  ExchangeRecorder getRecorder() {
    return recorder;
  }

  void addCount(FrontendCounter counter, long amount) {
    counts.setOpaque(counter.ordinal(), counts.getPlain(counter.ordinal()) + amount);
  }

  void addAll(FrontendMetrics other) {
    for (FrontendCounter counter : FrontendCounter.values()) {
      addCount(counter, other.getCount(counter));
    }
    readLatency.addAll(other.readLatency);
    writeLatency.addAll(other.writeLatency);
  }
}
