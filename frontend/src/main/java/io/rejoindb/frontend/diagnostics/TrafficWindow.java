package io.rejoindb.frontend.diagnostics;

import io.rejoindb.admin.protocol.RecentTraffic;
import io.rejoindb.connection.metrics.ConnectionCounter;
import io.rejoindb.connection.metrics.ConnectionMetrics;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Derives the traffic of the last 10 to 15 s from snapshots of the totals, at no cost per request.
 * One thread advances it; any thread reads.
 */
public final class TrafficWindow {
  private static final long ADVANCE_INTERVAL_SECONDS = 5;
  private static final int SNAPSHOT_COUNT = 3;

  private record Snapshot(long nanos, ConnectionMetrics totals) {
    long getErrorCount() {
      return totals.getCount(ConnectionCounter.REPLIES_NOT_APPLIED)
          + totals.getCount(ConnectionCounter.REPLIES_UNKNOWN_OUTCOME);
    }
  }

  private final Supplier<Snapshot> snapshotSupplier;
  private final Deque<Snapshot> snapshots = new ArrayDeque<>();
  private volatile Snapshot oldestSnapshot;
  private volatile @Nullable Long servingStartNanos;
  private final LongSupplier nanoClock;

  /** {@code totalsSupplier} must return a copy. */
  public TrafficWindow(LongSupplier nanoClock, Supplier<ConnectionMetrics> totalsSupplier) {
    this.nanoClock = nanoClock;
    snapshotSupplier = () -> new Snapshot(nanoClock.getAsLong(), totalsSupplier.get());
    oldestSnapshot = snapshotSupplier.get();
    snapshots.add(oldestSnapshot);
  }

  public Future<?> scheduleAdvances(ScheduledExecutorService executor) {
    return executor.scheduleWithFixedDelay(
        this::advanceWindow, ADVANCE_INTERVAL_SECONDS, ADVANCE_INTERVAL_SECONDS, TimeUnit.SECONDS);
  }

  public void advanceWindow() {
    snapshots.add(snapshotSupplier.get());
    if (snapshots.size() > SNAPSHOT_COUNT) {
      snapshots.remove();
    }
    oldestSnapshot = snapshots.element();
  }

  public void recordServingStart() {
    servingStartNanos = nanoClock.getAsLong();
  }

  public RecentTraffic getTraffic() {
    Long servingNanos = servingStartNanos;
    Snapshot start = oldestSnapshot;
    Snapshot end = snapshotSupplier.get();
    long windowMillis = computeMillis(start.nanos(), end.nanos());
    return new RecentTraffic(
        windowMillis,
        end.totals().getReadLatency().subtractCounts(start.totals().getReadLatency()),
        end.totals().getWriteLatency().subtractCounts(start.totals().getWriteLatency()),
        end.getErrorCount() - start.getErrorCount(),
        servingNanos == null
            ? null
            : Math.min(windowMillis, computeMillis(servingNanos, end.nanos())));
  }

  private static long computeMillis(long startNanos, long endNanos) {
    return Math.max(1, TimeUnit.NANOSECONDS.toMillis(endNanos - startNanos));
  }
}
