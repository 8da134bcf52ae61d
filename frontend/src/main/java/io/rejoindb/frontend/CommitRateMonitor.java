package io.rejoindb.frontend;

import io.netty.channel.EventLoop;
import io.rejoindb.connection.loop.ConnectionLoops;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.Watermark;
import io.rejoindb.frontend.state.LocalReplica;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Tells {@link ConnectionLoops} whether the group is hot, which a follower sees only in its log.
 * When it takes over, connections then start on worker loops, instead of pausing to move there.
 */
final class CommitRateMonitor {
  private static final long HOT_ENTRIES_PER_SECOND = 1_000;
  private static final long COOL_ENTRIES_PER_SECOND = 500;

  /** The first interval of a rejoining replica holds the entries that it missed. */
  private static final int MIN_HOT_INTERVAL_COUNT = 2;

  private final ConnectionLoops loops;
  private @Nullable LogIndex previousIndex;
  private int hotIntervalCount;

  CommitRateMonitor(ConnectionLoops loops) {
    this.loops = loops;
  }

  /** Samples the commit index every second, until the returned future is cancelled. */
  Future<?> start(LocalReplica replica) {
    EventLoop coreLoop = loops.getCoreLoop().getEventLoop();
    return coreLoop.scheduleWithFixedDelay(
        () -> replica.fetchWatermark().thenAcceptAsync(this::recordSample, coreLoop),
        1,
        1,
        TimeUnit.SECONDS);
  }

  void recordSample(Optional<Watermark> watermark) {
    LogIndex index = watermark.map(value -> value.position().index()).orElse(null);
    long entryCount =
        index == null || previousIndex == null ? 0 : index.value() - previousIndex.value();
    previousIndex = index;
    if (entryCount < COOL_ENTRIES_PER_SECOND) {
      hotIntervalCount = 0;
      loops.setGroupHot(false);
    } else if (entryCount >= HOT_ENTRIES_PER_SECOND
        && ++hotIntervalCount == MIN_HOT_INTERVAL_COUNT) {
      loops.setGroupHot(true);
    }
  }
}
