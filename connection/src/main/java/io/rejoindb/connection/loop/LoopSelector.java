package io.rejoindb.connection.loop;

import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Decides when one connection moves to another event loop. Confined to its present loop. */
public final class LoopSelector {
  private static final long MOVE_TIMEOUT_MILLIS = 100;
  private static final long BUSY_COMMAND_COUNT = 10_000;

  private final ConnectionLoops loops;
  private final BulkDetector bulkDetector;
  private final BooleanSupplier mayMove;
  private @Nullable ScheduledFuture<?> moveTimer;
  private long commandCount;
  private long loopNumber;

  public LoopSelector(
      ConnectionLoops loops,
      long connectionId,
      BulkDetector bulkDetector,
      BooleanSupplier mayMove) {
    this.loops = loops;
    this.bulkDetector = bulkDetector;
    this.mayMove = mayMove;
    loopNumber = connectionId;
  }

  public void recordCommands(int count) {
    if (commandCount < BUSY_COMMAND_COUNT && commandCount + count >= BUSY_COMMAND_COUNT) {
      loopNumber = loops.takeBusyConnectionNumber();
    }
    commandCount += count;
  }

  /** Returns null if the connection should stay on {@code loop}. */
  public @Nullable ConnectionLoop findMoveTarget(ConnectionLoop loop) {
    if (loops.isFixed()) {
      return null;
    }

    ConnectionLoop target =
        bulkDetector.isBulk() ? loops.chooseBulkLoop(loopNumber) : loops.chooseLoop(loopNumber);
    return !target.equals(loop)
            && (commandCount > 0 || bulkDetector.isBulk())
            && mayMove.getAsBoolean()
        ? target
        : null;
  }

  /** The pause ends if the client takes no replies: it may be blocked in sending a pipeline. */
  public boolean isPausedForMove(ConnectionLoop loop) {
    return findMoveTarget(loop) != null
        && (moveTimer == null || moveTimer.getDelay(TimeUnit.NANOSECONDS) > 0);
  }

  /** Runs {@code onTimeout} on {@code loop} when the pause ends, unless the timer already runs. */
  public void startMoveTimer(ConnectionLoop loop, Runnable onTimeout) {
    if (moveTimer == null) {
      moveTimer =
          loop.getEventLoop().schedule(onTimeout, MOVE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  public void cancelMoveTimer() {
    if (moveTimer != null) {
      moveTimer.cancel(false);
      moveTimer = null;
    }
  }
}
