package io.rejoindb.server.balance;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether this machine is <em>contended</em>: its hypervisor withholds so much CPU time
 * that a leader on it has several times the usual p99. See journal/contended-machines.md.
 */
final class StealMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(StealMonitor.class);

  /** Shares of the requested CPU time that were stolen. The gap keeps leaders from oscillating. */
  private static final double START_SHARE = 0.15;

  private static final double CONTINUE_SHARE = 0.10;

  private static final int START_SAMPLE_COUNT = 2;
  private static final long HOLD_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** Fewer clock ticks give no usable share, so the sample is extended to the next check. */
  private static final long MIN_SAMPLE_TICKS = 100;

  private record CpuTime(long requestedTicks, long stolenTicks) {}

  private final Path statFile;
  private @Nullable CpuTime previous;
  private int highSampleCount;
  private long lastHighNanos;
  private boolean isContended;

  /** Creates a monitor of {@code statFile}, which has the format of {@code /proc/stat}. */
  StealMonitor(Path statFile) {
    this.statFile = statFile;
  }

  /** Takes a sample, and returns whether the machine is contended. */
  boolean checkContention(long nowNanos) {
    CpuTime current = readCpuTime();
    if (previous == null || current == null) {
      previous = current;
    } else if (current.requestedTicks() - previous.requestedTicks() >= MIN_SAMPLE_TICKS) {
      double stolenTicks = (double) (current.stolenTicks() - previous.stolenTicks());
      recordShare(stolenTicks / (current.requestedTicks() - previous.requestedTicks()), nowNanos);
      previous = current;
    }
    if (isContended && nowNanos - lastHighNanos > HOLD_NANOS && highSampleCount == 0) {
      isContended = false;
      LOG.info("CPU steal on this machine is low again");
    }
    return isContended;
  }

  private void recordShare(double share, long nowNanos) {
    if (share < (isContended ? CONTINUE_SHARE : START_SHARE)) {
      highSampleCount = 0;
      return;
    }
    lastHighNanos = nowNanos;
    if (++highSampleCount >= START_SAMPLE_COUNT && !isContended) {
      isContended = true;
      LOG.warn(
          "CPU steal on this machine is {}%; this replica avoids leading", Math.round(100 * share));
    }
  }

  /** Returns null where the file is hidden or lacks the steal column, as in some sandboxes. */
  private @Nullable CpuTime readCpuTime() {
    try (BufferedReader reader = Files.newBufferedReader(statFile)) {
      // cpu user nice system idle iowait irq softirq steal
      String[] fields = String.valueOf(reader.readLine()).split(" +", -1);
      long[] ticks = Arrays.stream(fields).skip(1).limit(8).mapToLong(Long::parseLong).toArray();
      return ticks.length < 8
          ? null
          : new CpuTime(Arrays.stream(ticks).sum() - ticks[3] - ticks[4], ticks[7]);
    } catch (IOException | NumberFormatException e) {
      return null;
    }
  }
}
