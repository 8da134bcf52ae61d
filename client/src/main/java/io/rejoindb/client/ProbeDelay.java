package io.rejoindb.client;

import java.util.concurrent.TimeUnit;

/**
 * The silence after which one I/O thread probes for another leader. When the client or its network
 * is slow, every group looks silent, and the probes' connections slow it down further. So each
 * needless probe lengthens the delay for all groups, and time shortens it again.
 */
final class ProbeDelay {
  static final long MIN_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  static final long MAX_NANOS = TimeUnit.MILLISECONDS.toNanos(800);

  private static final long STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** The delay shrinks by the elapsed time divided by this. */
  private static final int DECAY_DIVISOR = 20;

  private long peakNanos = MIN_NANOS;
  private long peakTimeNanos;

  ProbeDelay(long nowNanos) {
    peakTimeNanos = nowNanos;
  }

  long getNanos(long nowNanos) {
    return Math.max(MIN_NANOS, peakNanos - (nowNanos - peakTimeNanos) / DECAY_DIVISOR);
  }

  /** Records that a probe ended with the leader that was already known. */
  void recordNeedlessProbe(long nowNanos) {
    peakNanos = Math.min(getNanos(nowNanos) + STEP_NANOS, MAX_NANOS);
    peakTimeNanos = nowNanos;
  }
}
