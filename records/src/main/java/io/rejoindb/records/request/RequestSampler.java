package io.rejoindb.records.request;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Chooses the requests that a leader mirrors to its standby. It takes bursts of consecutive
 * requests, so that the sample does not favor the first request of each pipeline. Thread-safe.
 */
public final class RequestSampler {
  static final int BURST_UNIT_COUNT = 20;

  /**
   * Enough for the JVM's first compiler. More gains a new leader little (journal/warm-standby.md).
   */
  static final int DENSE_BURST_COUNT = 200;

  private static final long DENSE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long SPARSE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  /** A request counts as one unit, and one more for each multiple of this size. */
  private static final int UNIT_BYTES = 4 << 10;

  private final BooleanSupplier isCpuSaturated;
  private volatile long nextBurstNanos;
  private long burstStartNanos;
  private long burstCount;
  private long usedUnitCount;

  /**
   * Creates the sampler for a cold standby. It takes no request before {@code startNanos}, and few
   * while {@code isCpuSaturated}.
   */
  public RequestSampler(long startNanos, BooleanSupplier isCpuSaturated) {
    this.isCpuSaturated = isCpuSaturated;
    nextBurstNanos = startNanos;
  }

  /** Returns the commands to mirror for {@code request}, which are none if it is not sampled. */
  public List<byte[][]> sampleRequest(Request request, long nowNanos) {
    long unitCount = 1 + request.getSizeBytes() / UNIT_BYTES;
    boolean isSampled =
        nowNanos - nextBurstNanos >= 0
            && request.getSlot() != Request.NO_SLOT
            && unitCount <= BURST_UNIT_COUNT
            && tryUseUnits(unitCount, nowNanos);
    return isSampled ? request.listCommands() : List.of();
  }

  private synchronized boolean tryUseUnits(long unitCount, long nowNanos) {
    if (nowNanos - nextBurstNanos < 0) {
      return false;
    }
    if (usedUnitCount == 0) {
      burstStartNanos = nowNanos;
    }
    usedUnitCount += unitCount;
    if (usedUnitCount >= BURST_UNIT_COUNT) {
      long intervalNanos =
          !isCpuSaturated.getAsBoolean() && ++burstCount < DENSE_BURST_COUNT
              ? DENSE_INTERVAL_NANOS
              : SPARSE_INTERVAL_NANOS;
      nextBurstNanos = burstStartNanos + intervalNanos * usedUnitCount / BURST_UNIT_COUNT;
      usedUnitCount = 0;
    }
    return true;
  }
}
