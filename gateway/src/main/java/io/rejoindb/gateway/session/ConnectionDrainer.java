package io.rejoindb.gateway.session;

import io.rejoindb.connection.backend.Connection;
import io.rejoindb.platform.concurrent.TaskLoop;
import java.util.concurrent.TimeUnit;

/**
 * Ends a connection after the replies to all that it has started: when the gateway stops, or when
 * the connection refuses writes after a failed one. RESP cannot tell when the client has read that
 * error, so only a new connection ends the refusal.
 *
 * <p>The close avoids the middle of a pipeline, because some libraries would repeat all of it. It
 * waits for the end of a transaction or a blocked command.
 */
final class ConnectionDrainer {
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** After this many checks, a connection that is never idle closes between two requests. */
  private static final int MAX_IDLE_CHECK_COUNT = 10;

  private final Connection connection;
  private final TaskLoop loop;
  private boolean isStarted;
  private boolean hasRecentInput;
  private int checkCount;

  /** Whether only a transaction or a blocked command has kept a check from closing. */
  private boolean isCloseDeferred;

  ConnectionDrainer(Connection connection, TaskLoop loop) {
    this.connection = connection;
    this.loop = loop;
  }

  void recordInput() {
    hasRecentInput = true;
  }

  /** Must be called after each pass, which then completes a deferred close. */
  void closeWhenDrained() {
    if (!isStarted) {
      isStarted = true;
      scheduleCheck();
    } else if (isCloseDeferred && connection.isAtCloseBoundary()) {
      connection.getSession().quit();
    }
  }

  private void scheduleCheck() {
    hasRecentInput = false;
    loop.scheduleTask(CHECK_INTERVAL_NANOS, this::checkConnection);
  }

  private void checkConnection() {
    if (connection.getSession().isQuitting()) {
      return;
    }
    boolean isIdle = !hasRecentInput && connection.getReplies().isIdle();
    checkCount = Math.min(checkCount + 1, MAX_IDLE_CHECK_COUNT);
    if (connection.isAtCloseBoundary() && (isIdle || checkCount == MAX_IDLE_CHECK_COUNT)) {
      connection.getSession().quit();
      connection.advance();
    } else {
      // Without this condition, any read that ends with a request would cut a long pipeline.
      isCloseDeferred =
          checkCount == MAX_IDLE_CHECK_COUNT && connection.getInput().isBetweenRequests();
      scheduleCheck();
    }
  }
}
