package io.rejoindb.frontend;

import io.rejoindb.connection.backend.Connection;
import io.rejoindb.connection.session.Exchange;
import io.rejoindb.records.request.Request;
import io.rejoindb.records.request.RequestSequence;
import io.rejoindb.resp.Reply;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Finds the end of a pipeline in which a write was refused, up to which later writes are refused.
 *
 * <p>RESP does not mark that end, and the rest of the pipeline may still be in transit. The refusal
 * is therefore withheld until the client pauses between two requests: whatever it has sent without
 * knowing of the refusal is refused, and a retry never is. If the client never pauses, no later
 * write is known to be outside the pipeline, so the connection ends with the refusal.
 *
 * <p>A redirection is sent at once, and the same checks find the end of its pipeline. A refusal
 * starts only if this process would execute a write before that end. The writes to moved slots are
 * a pipeline of their own, because a shared connection goes on with its other slots for ever.
 *
 * <p>No pause proves that the client has read the error. So a later write that would pass it is not
 * executed either, and ends the connection; see {@link #findWriteRefusal}. The exception is a
 * library whose next call can be recognized; see {@link CallEndDetector}. The same holds for a read
 * that would pass a redirected write. ioredis gives that proof; see {@link SelfRedirects}.
 */
final class PipelineRefusal {
  /**
   * Counting checks, not time, keeps a pause of this process from passing for one of the client.
   */
  private static final long CHECK_INTERVAL_MILLIS = 10;

  private static final int PAUSE_CHECK_COUNT = 10;

  /** A connection that many callers share never pauses, but is often between two requests. */
  private static final int MAX_BOUNDARY_CHECK_COUNT = 50;

  /** Longer than a pause, since writes to other slots can separate those of one pipeline. */
  private static final int MOVED_SLOTS_PAUSE_CHECK_COUNT = 200;

  private static final Reply KEYLESS_READ_ERROR =
      Reply.error("NOTAPPLIED an earlier request of this pipeline was redirected");

  private final Connection connection;
  private final ClientState client;
  private final RequestSequence sequence;

  private final CallEndDetector callEndDetector;
  private boolean isActive;
  private boolean endsConnection;
  private @Nullable Exchange unansweredRequest;

  /** A request for a slot that has returned. It stops no write to another slot. */
  private @Nullable Exchange withheldExchange;

  /** The sequence number of the exchange whose reply waits for the pause. */
  private long withheldNumber;

  /**
   * Whether a refused call of redis-py has ended without a close since its last recognized call.
   */
  private boolean hasDeferredClose;

  private @Nullable ScheduledFuture<?> scheduledCheck;
  private int silentCheckCount;
  private int boundaryCheckCount;
  private int movedSlotsSilentCheckCount;
  private long lastSlotRedirectionCount;

  PipelineRefusal(Connection connection, ClientState client) {
    this.connection = connection;
    this.client = client;
    this.sequence = client.sequence;

    callEndDetector = new CallEndDetector(client);
  }

  /** Returns whether a refusal awaits the end of its pipeline. */
  boolean isActive() {
    return isActive;
  }

  /** {@code isWriterIdle} says whether every decoded request has been answered. */
  void recordInput(int byteCount, boolean isWriterIdle) {
    silentCheckCount = 0;
    if (callEndDetector.recordInput(
        byteCount, isWriterIdle && connection.getInput().isBetweenRequests())) {
      sequence.clearEndedRefusals();
      if (!client.isTransactionActive() && !client.transaction.isRefused()) {
        client.transaction.unwatchKeys();
      }
      endsConnection = false;
      hasDeferredClose = false;
    }
  }

  /**
   * Returns the error for a write that would pass the refusal of an earlier pipeline, or null.
   *
   * <p>Where it can, the connection closes instead of sending that error, and libraries send the
   * write again on a new one. That is unsafe within a transaction, whose start they do not repeat,
   * and beside writes to other slots, which were executed and which they may repeat. After a close,
   * redis-py also repeats the writes of its other connections, so its first call gets the error.
   */
  @Nullable Reply findWriteRefusal(RecordExchange write, int slot) {
    Reply error = sequence.findUnreadRefusal(slot);
    if (error != null) {
      scheduleClose(write, sequence.refusesAllWrites());
    }
    return error;
  }

  /** Like {@link #findWriteRefusal}, for a read that would pass a redirected write. */
  @Nullable Reply findReadRefusal(RecordExchange read, int slot) {
    Reply error = sequence.findUnreadRedirection(slot);
    if (error == null) {
      // The resent write to a returned slot will take effect in this group.
      return slot == Request.NO_SLOT && withheldExchange != null ? KEYLESS_READ_ERROR : null;
    }
    // The rest of a redirected pipeline gets errors, like its writes.
    if (!sequence.areAllSlotsRedirected()) {
      scheduleClose(read, sequence.redirectsAllReads());
    }
    return error;
  }

  private void scheduleClose(RecordExchange blockedExchange, boolean areAllSlotsBlocked) {
    endsConnection = true;
    if (!areAllSlotsBlocked) {
      withheldExchange = withheldExchange == null ? blockedExchange : withheldExchange;
    } else if (unansweredRequest == null
        && !blockedExchange.isInTransaction()
        && !blockedExchange.precedesResend()
        && !canDeferClose()) {
      unansweredRequest = blockedExchange;
      client.session.quit();
    }
  }

  /** Returns whether further input may belong to the current call of redis-py. */
  boolean mayContinueCall(boolean isAtBoundary) {
    return callEndDetector.isSupportedLibrary() && !(isAtBoundary && callEndDetector.isWholeCall());
  }

  private boolean canDeferClose() {
    return callEndDetector.isSupportedLibrary() && !hasDeferredClose;
  }

  /** Returns the request before whose reply the connection must close, or null. */
  @Nullable Exchange findUnansweredRequest() {
    return unansweredRequest;
  }

  /** Returns whether the reply of {@code head}, the connection's oldest exchange, must wait. */
  boolean withholdReply(Exchange head) {
    if (head.equals(unansweredRequest)) {
      return true;
    }
    if (!head.equals(withheldExchange) && !sequence.isInOpenRefusal(head.getSequenceNumber())) {
      return false;
    }
    withheldNumber = head.getSequenceNumber();
    if (!isActive) {
      isActive = true;
      silentCheckCount = 0;
      boundaryCheckCount = 0;
      scheduleCheck();
    }
    // Undecoded input waits for the memory of the earlier exchanges.
    return !connection.getInput().hasInput() && silentCheckCount < PAUSE_CHECK_COUNT;
  }

  /**
   * Schedules the next check, unless only further progress of the connection can change its result.
   */
  void scheduleCheck() {
    if ((isActive || sequence.isRedirectionOpen())
        && scheduledCheck == null
        && !connection.getInput().hasInput()
        && (silentCheckCount < PAUSE_CHECK_COUNT || connection.getInput().isBetweenRequests())) {
      scheduledCheck =
          connection
              .getLoop()
              .getEventLoop()
              .schedule(this::checkInput, CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  /** Must be called before the connection leaves its event loop. */
  void cancelCheck() {
    if (scheduledCheck != null) {
      scheduledCheck.cancel(false);
      scheduledCheck = null;
    }
  }

  private void checkInput() {
    scheduledCheck = null;
    boolean isAtBoundary = connection.getInput().isBetweenRequests();
    silentCheckCount = connection.getInput().hasInput() ? 0 : silentCheckCount + 1;
    // redis-py pauses at the end of each call, and repeats all of a call that a close interrupts.
    boundaryCheckCount += isAtBoundary && !callEndDetector.isSupportedLibrary() ? 1 : 0;
    boolean hasPaused = isAtBoundary && silentCheckCount >= PAUSE_CHECK_COUNT;
    movedSlotsSilentCheckCount =
        sequence.areAllSlotsRedirected()
                || sequence.getSlotRedirectionCount() != lastSlotRedirectionCount
            ? 0
            : movedSlotsSilentCheckCount + 1;
    lastSlotRedirectionCount = sequence.getSlotRedirectionCount();
    boolean haveMovedSlotsPaused =
        isAtBoundary && movedSlotsSilentCheckCount >= MOVED_SLOTS_PAUSE_CHECK_COUNT;
    if (isActive && (hasPaused || boundaryCheckCount >= MAX_BOUNDARY_CHECK_COUNT)) {
      endWait(hasPaused);
    } else if (!isActive && (hasPaused || haveMovedSlotsPaused)) {
      sequence.endRedirection();
    }
    connection.advance();
  }

  private void endWait(boolean hasPaused) {
    boolean needsClose = endsConnection && !client.isTransactionActive();
    if (!hasPaused || (needsClose && !canDeferClose())) {
      client.session.quit();
    }
    hasDeferredClose |= needsClose;
    endsConnection = false;
    isActive = false;
    withheldExchange = null;
    if (sequence.isInOpenRefusal(withheldNumber)) {
      sequence.endRefusal();
    } else {
      // Writes to other slots may be in flight, and one of them may yet be refused.
      sequence.endRedirection();
    }
  }
}
