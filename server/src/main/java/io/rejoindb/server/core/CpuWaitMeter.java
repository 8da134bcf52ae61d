package io.rejoindb.server.core;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;

/**
 * Measures for how long one thread has recently waited for a CPU, relative to the time for which it
 * ran. The ratio stays 0 on a kernel without scheduler statistics.
 */
final class CpuWaitMeter {
  static final Path CALLING_THREAD = Path.of("/proc/thread-self/schedstat");
  static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** The weight that each sample leaves to the earlier ones. */
  private static final double DECAY = 0.6;

  private final Path statisticsFile;
  private long nextSampleNanos;
  private long totalRunNanos;
  private long totalWaitNanos;
  private double recentRunNanos;
  private double recentWaitNanos;
  private volatile double ratio;

  CpuWaitMeter(Path statisticsFile, long nowNanos) {
    this.statisticsFile = statisticsFile;
    nextSampleNanos = nowNanos;
  }

  double measureRatio(long nowNanos) {
    if (nowNanos - nextSampleNanos >= 0) {
      nextSampleNanos = nowNanos + SAMPLE_INTERVAL_NANOS;
      takeSample();
      ratio = recentWaitNanos / Math.max(1, recentRunNanos);
    }
    return ratio;
  }

  /** Returns the last measured ratio. Any thread may call it. */
  double getRatio() {
    return ratio;
  }

  private void takeSample() {
    try (InputStream input = new FileInputStream(statisticsFile.toFile())) {
      String[] fields = new String(input.readNBytes(64), US_ASCII).split(" ", -1);
      long runNanos = Long.parseLong(fields[0]);
      long waitNanos = Long.parseLong(fields[1]);
      recentRunNanos = DECAY * recentRunNanos + (runNanos - totalRunNanos);
      recentWaitNanos = DECAY * recentWaitNanos + (waitNanos - totalWaitNanos);
      totalRunNanos = runNanos;
      totalWaitNanos = waitNanos;
    } catch (IOException _) {
      recentWaitNanos = 0;
    }
  }
}
