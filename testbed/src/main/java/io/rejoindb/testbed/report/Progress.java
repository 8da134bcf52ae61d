package io.rejoindb.testbed.report;

import java.util.Locale;

/**
 * Totals since the load started, warm-up included.
 *
 * @param recentMaxWriteMillis the slowest write that was answered since the previous progress
 */
public record Progress(
    long writeCount, long readCount, long failedCount, double recentMaxWriteMillis) {

  @Override
  public String toString() {
    return String.format(
        Locale.ROOT,
        "%,d writes, %,d reads, %,d failed, slowest recent write %.1f ms",
        writeCount,
        readCount,
        failedCount,
        recentMaxWriteMillis);
  }
}
