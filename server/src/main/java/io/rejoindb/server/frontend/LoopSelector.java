package io.rejoindb.server.frontend;

import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Decides when one connection moves to another event loop. Confined to its present loop. */
final class LoopSelector {
  private static final long MOVE_TIMEOUT_MILLIS = 100;

  private final ClientState client;
  private final BulkDetector bulkDetector;
  private final BooleanSupplier isRefusing;
  private @Nullable ScheduledFuture<?> moveTimer;
  private boolean hasReceivedCommand;

  LoopSelector(ClientState client, BulkDetector bulkDetector, BooleanSupplier isRefusing) {
    this.client = client;
    this.bulkDetector = bulkDetector;
    this.isRefusing = isRefusing;
  }

  void recordCommand() {
    hasReceivedCommand = true;
  }

  /** A connection stays on {@code loop} until it has authenticated, and while a refusal lasts. */
  @Nullable ConnectionLoop findMoveTarget(ConnectionLoop loop) {
    ConnectionLoops loops = client.context.loops();
    ConnectionLoop target =
        bulkDetector.isBulk() ? loops.chooseBulkLoop(client.id) : loops.chooseLoop(client.id);
    return !target.equals(loop)
            && (hasReceivedCommand || bulkDetector.isBulk())
            && client.role != null
            && !isRefusing.getAsBoolean()
        ? target
        : null;
  }

  /** The pause ends if the client takes no replies: it may be blocked in sending a pipeline. */
  boolean isPausedForMove(ConnectionLoop loop) {
    return findMoveTarget(loop) != null
        && (moveTimer == null || moveTimer.getDelay(TimeUnit.NANOSECONDS) > 0);
  }

  /** Runs {@code onTimeout} on {@code loop} when the pause ends, unless the timer already runs. */
  void startMoveTimer(ConnectionLoop loop, Runnable onTimeout) {
    if (moveTimer == null) {
      moveTimer =
          loop.getEventLoop().schedule(onTimeout, MOVE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  void cancelMoveTimer() {
    if (moveTimer != null) {
      moveTimer.cancel(false);
      moveTimer = null;
    }
  }
}
