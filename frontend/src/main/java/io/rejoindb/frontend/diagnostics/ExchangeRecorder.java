package io.rejoindb.frontend.diagnostics;

import io.rejoindb.commands.spec.CommandSpec;
import io.rejoindb.commands.spec.CommandSpecs;
import io.rejoindb.connection.session.ClientSession;
import io.rejoindb.records.request.Request;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Samples the answered requests of one event loop, a few hundred a second, for the diagnostics. */
public final class ExchangeRecorder {
  private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Under overload every request is slow. */
  private static final int MAX_SLOW_ENTRIES_PER_WINDOW = 16;

  /** The sampling interval starts each window at 1, and doubles after this many samples. */
  private static final int SAMPLES_PER_DOUBLING = 16;

  private static final int MAX_DOUBLING_COUNT = 11;

  private final SlowLog slowLog;
  private final HotKeys hotKeys;
  private final SlotStatistics slotStatistics;

  /** A fixed interval could stay in phase with a client's sequence of commands. */
  private final SplittableRandom random = new SplittableRandom(0);

  private long windowStartNanos;
  private int slowEntryCount;
  private long maxLoggedNanos;
  private int sampleCount;
  private int samplingInterval = 1;
  private int unsampledCount;

  public ExchangeRecorder(SlowLog slowLog, HotKeys hotKeys, SlotStatistics slotStatistics) {
    this.slowLog = slowLog;
    this.hotKeys = hotKeys;
    this.slotStatistics = slotStatistics;
  }

  public void recordRequest(
      ClientSession session, Request request, long latencyNanos, long nowNanos) {
    if (sampleCount == 0 || nowNanos - windowStartNanos >= WINDOW_NANOS) {
      startWindow(nowNanos);
    }
    if (++unsampledCount >= samplingInterval) {
      takeSample(request, nowNanos);
    }

    if ((slowEntryCount < MAX_SLOW_ENTRIES_PER_WINDOW || latencyNanos > 2 * maxLoggedNanos)
        && slowLog.isSlow(latencyNanos)) {
      slowEntryCount++;
      maxLoggedNanos = Math.max(maxLoggedNanos, latencyNanos);
      slowLog.addEntry(session, request, latencyNanos);
    }
  }

  private void startWindow(long nowNanos) {
    windowStartNanos = nowNanos;
    slowEntryCount = 0;
    maxLoggedNanos = 0;
    sampleCount = 0;
    samplingInterval = 1;
    unsampledCount = 0;
  }

  /** A sample's weight is the number of requests since the previous sample. */
  private void takeSample(Request request, long nowNanos) {
    if (request.getSlot() != Request.NO_SLOT) {
      slotStatistics.addSample(request, unsampledCount);
    }
    byte[] key = findFirstKey(request);
    if (key != null) {
      hotKeys.addSample(key, unsampledCount, nowNanos);
    }
    unsampledCount = 0;
    sampleCount++;
    samplingInterval =
        1 + random.nextInt(1 << Math.min(sampleCount / SAMPLES_PER_DOUBLING, MAX_DOUBLING_COUNT));
  }

  private static byte @Nullable [] findFirstKey(Request request) {
    for (byte[][] arguments : request.listArguments()) {
      CommandSpec command = CommandSpecs.find(arguments[0]);
      if (command != null && command.hasKeys()) {
        return command.findFirstKey(arguments);
      }
    }
    return null;
  }
}
