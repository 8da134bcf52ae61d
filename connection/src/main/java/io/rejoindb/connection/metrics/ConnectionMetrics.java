package io.rejoindb.connection.metrics;

import java.util.concurrent.atomic.AtomicLongArray;

/** The totals of client connections since the process started. One thread counts; any reads. */
public final class ConnectionMetrics {
  private final AtomicLongArray counts = new AtomicLongArray(ConnectionCounter.values().length);
  private final LatencyHistogram readLatency = new LatencyHistogram();
  private final LatencyHistogram writeLatency = new LatencyHistogram();

  public long getCount(ConnectionCounter counter) {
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

  public void addCount(ConnectionCounter counter, long amount) {
    counts.setOpaque(counter.ordinal(), counts.getPlain(counter.ordinal()) + amount);
  }

  public void addAll(ConnectionMetrics other) {
    for (ConnectionCounter counter : ConnectionCounter.values()) {
      addCount(counter, other.getCount(counter));
    }
    readLatency.addAll(other.readLatency);
    writeLatency.addAll(other.writeLatency);
  }
}
