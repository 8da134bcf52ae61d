package io.rejoindb.frontend.pipeline;

import io.rejoindb.connection.backend.Connection;
import io.rejoindb.connection.backend.PendingInput;
import io.rejoindb.records.request.RequestSequence;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Finds the pauses in a connection's input, which are the only sign of a pipeline's end. It counts
 * periodic checks, not time, so that a pause of this process does not pass for one of the client.
 */
final class PauseDetector {
  private static final long CHECK_INTERVAL_MILLIS = 10;
  private static final int PAUSE_CHECK_COUNT = 10;

  /** A connection that many callers share never pauses, but is often between two requests. */
  private static final int MAX_BOUNDARY_CHECK_COUNT = 50;

  /** Longer than a pause, since writes to other slots can separate those of one pipeline. */
  private static final int MOVED_SLOTS_PAUSE_CHECK_COUNT = 200;

  private final Connection connection;
  private final RequestSequence sequence;
  private final Runnable onCheck;

  private @Nullable ScheduledFuture<?> scheduledCheck;
  private int silentCheckCount;
  private int boundaryCheckCount;
  private int movedSlotsSilentCheckCount;
  private long lastSlotRedirectionCount;

  /** {@code onCheck} runs after each check. */
  PauseDetector(Connection connection, RequestSequence sequence, Runnable onCheck) {
    this.connection = connection;
    this.sequence = sequence;
    this.onCheck = onCheck;
  }

  void recordInput() {
    silentCheckCount = 0;
  }

  /** Makes only the checks from now on count. */
  void restartCounts() {
    silentCheckCount = 0;
    boundaryCheckCount = 0;
  }

  /** Returns whether nothing has arrived for the length of a pause, even within a request. */
  boolean isSilent() {
    return silentCheckCount >= PAUSE_CHECK_COUNT;
  }

  boolean hasPaused() {
    return isSilent() && connection.getInput().isBetweenRequests();
  }

  /** Returns whether the client goes on for too long to be sending one pipeline. */
  boolean isPauseOverdue() {
    return boundaryCheckCount >= MAX_BOUNDARY_CHECK_COUNT;
  }

  /** Returns whether the writes to slots of other groups have paused, whatever the others do. */
  boolean haveMovedSlotsPaused() {
    return movedSlotsSilentCheckCount >= MOVED_SLOTS_PAUSE_CHECK_COUNT
        && connection.getInput().isBetweenRequests();
  }

  /**
   * Schedules the next check, unless only further progress of the connection can change its result.
   */
  void scheduleCheck() {
    PendingInput input = connection.getInput();
    if (scheduledCheck == null && !input.hasInput() && (!isSilent() || input.isBetweenRequests())) {
      scheduledCheck =
          connection
              .getLoop()
              .getEventLoop()
              .schedule(this::checkInput, CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  void cancelCheck() {
    if (scheduledCheck != null) {
      scheduledCheck.cancel(false);
      scheduledCheck = null;
    }
  }

  private void checkInput() {
    scheduledCheck = null;
    PendingInput input = connection.getInput();
    silentCheckCount = input.hasInput() ? 0 : silentCheckCount + 1;
    boundaryCheckCount += input.isBetweenRequests() ? 1 : 0;
    boolean hasMovedSlotWrite = sequence.getSlotRedirectionCount() != lastSlotRedirectionCount;
    movedSlotsSilentCheckCount =
        sequence.areAllSlotsRedirected() || hasMovedSlotWrite ? 0 : movedSlotsSilentCheckCount + 1;
    lastSlotRedirectionCount = sequence.getSlotRedirectionCount();
    onCheck.run();
  }
}
