package io.rejoindb.gateway.session;

import io.rejoindb.connection.ClientPort;
import io.rejoindb.connection.backend.Connection;
import io.rejoindb.connection.library.ClientProfile;
import io.rejoindb.platform.concurrent.TaskLoop;
import java.util.concurrent.TimeUnit;

/**
 * Ends a connection after the replies to all that it has started: when the gateway stops, or when
 * the connection refuses writes after a failed one. RESP cannot tell when the client has read that
 * error, so only a new connection ends the refusal.
 *
 * <p>The close waits for the end of a transaction or a blocked command. A library that would repeat
 * a whole pipeline is closed only in a pause. Its last reply is withheld meanwhile, so that no
 * further call can fill that pause, but only briefly: a socket timeout would repeat it too.
 */
final class ConnectionDrainer {
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** After this many checks, a connection that is never idle closes between two requests. */
  private static final int MAX_IDLE_CHECK_COUNT = 10;

  /** Half of the shortest socket timeout of common libraries. */
  private static final long MAX_WITHHOLDING_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** The state of the connection's back end. */
  interface Client {
    ClientProfile getProfile();

    /**
     * Ends the refusal of writes if only watched keys keep the connection open, and the gateway is
     * not stopping. Returns whether it did.
     */
    boolean tryResumeWrites();
  }

  private final Connection connection;
  private final TaskLoop loop;
  private final Client client;
  private final long watchTimeoutNanos;
  private boolean isStarted;

  // Checks are counted instead of time, so that a pause of this process is none of the client.
  private long checkCount;
  private long silentCheckCount;
  private boolean hasRecentInput;

  /** Whether only a transaction or a blocked command has kept a check from closing. */
  private boolean isCloseDeferred;

  /** Whether a pause has outlasted the withholding, which the connection survives only once. */
  private boolean hasReleasedReply;

  /** Whether that pause still lasts. */
  private boolean isReplyReleased;

  /** Watched keys prolong a refusal by {@code watchTimeoutNanos}, if it can end without a close. */
  ConnectionDrainer(Connection connection, TaskLoop loop, Client client, long watchTimeoutNanos) {
    this.connection = connection;
    this.loop = loop;
    this.client = client;
    this.watchTimeoutNanos = watchTimeoutNanos;
  }

  void recordInput() {
    hasRecentInput = true;
    isReplyReleased = false;
  }

  /** Must be called after each pass, which then completes a deferred close. */
  void closeWhenDrained() {
    if (!isStarted) {
      isStarted = true;
      checkCount = 0;
      isCloseDeferred = false;
      scheduleCheck();
    } else if (isCloseDeferred && connection.isAtCloseBoundary()) {
      connection.getSession().quit();
    }
  }

  /** Returns whether the oldest reply must wait, because it may be the last of a call. */
  boolean withholdsReply() {
    return isStarted
        && !isReplyReleased
        && client.getProfile().repeatsCalls()
        && !connection.getSession().isQuitting()
        && connection.getReplies().getQueuedCount() == 1
        && connection.isAtCloseBoundary();
  }

  private void scheduleCheck() {
    hasRecentInput = false;
    loop.scheduleTask(CHECK_INTERVAL_NANOS, this::checkConnection);
  }

  private void checkConnection() {
    if (connection.getSession().isQuitting()) {
      return;
    }
    checkCount++;
    boolean isBetweenRequests = connection.getInput().isBetweenRequests();
    silentCheckCount = isBetweenRequests && !hasRecentInput ? silentCheckCount + 1 : 0;
    boolean isOverdue = checkCount >= MAX_IDLE_CHECK_COUNT && !client.getProfile().repeatsCalls();
    if (connection.isAtCloseBoundary() && (isOverdue || hasPaused())) {
      connection.getSession().quit();
      connection.advance();
    } else if (isWatchOverdue() && client.tryResumeWrites()) {
      isStarted = false;
    } else {
      // Without the second condition, any read that ends with a request would cut a long pipeline.
      isCloseDeferred = isOverdue && isBetweenRequests;
      scheduleCheck();
      if (withholdsReply() && isSilentFor(MAX_WITHHOLDING_NANOS)) {
        hasReleasedReply = true;
        isReplyReleased = true;
        connection.advance();
      }
    }
  }

  private boolean hasPaused() {
    if (!client.getProfile().repeatsCalls()) {
      return silentCheckCount > 0 && connection.getReplies().isIdle();
    }
    if (connection.isInputBurstSmall()) {
      return isSilentFor(CHECK_INTERVAL_NANOS);
    }
    boolean isSecondPause = hasReleasedReply && !isReplyReleased;
    return isSilentFor(isSecondPause ? MAX_WITHHOLDING_NANOS : ClientPort.PIPELINE_IDLE_NANOS);
  }

  private boolean isSilentFor(long durationNanos) {
    return silentCheckCount * CHECK_INTERVAL_NANOS >= durationNanos;
  }

  /** A close would let the same later writes pass, and lose the {@code WATCH} too. */
  private boolean isWatchOverdue() {
    return client.getProfile().continuesAfterClose()
        && checkCount * CHECK_INTERVAL_NANOS >= watchTimeoutNanos
        && connection.getInput().isBetweenRequests()
        && connection.getReplies().isIdle();
  }
}
