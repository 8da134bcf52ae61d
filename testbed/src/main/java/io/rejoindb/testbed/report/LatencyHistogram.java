package io.rejoindb.testbed.report;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.HdrHistogram.Histogram;

/** Latencies in which a failure counts as infinitely slow. Not thread-safe. */
final class LatencyHistogram {
  private static final long NANOS_PER_MICRO = 1_000;
  private static final double MICROS_PER_MILLI = 1_000;

  private final Histogram micros;
  private long failureCount;

  LatencyHistogram(int significantDigitCount) {
    micros = new Histogram(significantDigitCount);
  }

  void recordLatency(long nanos) {
    micros.recordValue(Math.ceilDiv(Math.max(nanos, 0), NANOS_PER_MICRO));
  }

  void recordFailure() {
    failureCount++;
  }

  void add(LatencyHistogram other) {
    micros.add(other.micros);
    failureCount += other.failureCount;
  }

  void writeTo(DataOutput output) throws IOException {
    ByteBuffer encoded = ByteBuffer.allocate(micros.getNeededByteBufferCapacity());
    int length = micros.encodeIntoByteBuffer(encoded);
    output.writeLong(failureCount);
    output.writeInt(length);
    output.write(encoded.array(), 0, length);
  }

  /** Adds a histogram that {@link #writeTo} wrote. */
  void addFrom(DataInput input) throws IOException {
    failureCount += input.readLong();
    byte[] encoded = new byte[input.readInt()];
    input.readFully(encoded);
    micros.add(Histogram.decodeFromByteBuffer(ByteBuffer.wrap(encoded), 0));
  }

  LatencySummary summarize() {
    return new LatencySummary(
        micros.getTotalCount(),
        failureCount,
        getQuantileMillis(500, failureCount),
        getQuantileMillis(990, failureCount),
        getQuantileMillis(999, failureCount),
        getQuantileMillis(1000, failureCount),
        getQuantileMillis(500, 0),
        getQuantileMillis(990, 0));
  }

  /** Returns the nearest-rank quantile, rounded up to its bucket's limit; 0 without samples. */
  private double getQuantileMillis(int perMille, long includedFailureCount) {
    long answeredCount = micros.getTotalCount();
    long rank = Math.ceilDiv((answeredCount + includedFailureCount) * perMille, 1000);
    if (rank > answeredCount) {
      return Double.POSITIVE_INFINITY;
    }
    // Half a rank less keeps floating-point error from selecting the next sample.
    return rank == 0
        ? 0
        : micros.getValueAtPercentile(100 * (rank - 0.5) / answeredCount) / MICROS_PER_MILLI;
  }
}
