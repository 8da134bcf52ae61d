package io.rejoindb.consensus.health;

import io.rejoindb.consensus.state.Timer;
import io.rejoindb.consensus.state.Timers;

/**
 * When the next probe is due. Probes are sparse while their samples agree with the medians, and
 * frequent after an outlier, so that a lasting change moves the medians soon.
 */
public final class ProbeSchedule {
  /** The least interval between sparse probes, in heartbeat intervals. Frequent ones have one. */
  private static final int SPARSE_HEARTBEAT_COUNT = 4;

  /** Enough to measure an outlier's link again, and to tell each of six peers the new medians. */
  private static final int FREQUENT_PROBE_COUNT = 6;

  private final Timers timers;
  private final Timer timer;
  private int remainingFrequentCount;
  private boolean outliersIgnored;

  public ProbeSchedule(Timers timers) {
    this.timers = timers;
    this.timer = timers.startTimer(0);
  }

  long getMinSparseInterval() {
    return SPARSE_HEARTBEAT_COUNT * timers.getTiming().heartbeatInterval();
  }

  boolean isProbeDue() {
    return !timer.isRunning();
  }

  /** Schedules the next probe, and returns the nanoseconds by which this one is late. */
  long beginProbe() {
    long lateness = timers.now() - timer.getDeadline();
    remainingFrequentCount = Math.max(0, remainingFrequentCount - 1);
    startTimer();
    return lateness;
  }

  /** Among saturated machines most samples are outliers, and more probes only add load. */
  void setOutliersIgnored(boolean ignored) {
    outliersIgnored = ignored;
  }

  void recordSample(long sample, long median) {
    if (!outliersIgnored
        && Math.max(sample, median)
            > HealthMonitor.computeThreshold(Math.min(sample, median), timers.getTiming())) {
      boolean wasSparse = remainingFrequentCount == 0;
      remainingFrequentCount = FREQUENT_PROBE_COUNT;
      if (wasSparse) {
        startTimer();
      }
    }
  }

  /** A fixed interval could stay in phase with the period of a CPU quota. */
  private void startTimer() {
    int heartbeatCount = remainingFrequentCount == 0 ? SPARSE_HEARTBEAT_COUNT : 1;
    timer.start(timers.drawBackoff(heartbeatCount * timers.getTiming().heartbeatInterval()));
  }
}
