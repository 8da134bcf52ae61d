package io.rejoindb.gateway.session;

import io.rejoindb.connection.backend.Connection;
import io.rejoindb.gateway.ordering.Failures;
import io.rejoindb.resp.Reply;

/**
 * Gives redis-py a connection error for a call that had no effect, since the workers of Celery and
 * RQ exit after any other error. The library may then repeat the whole call.
 *
 * <p>It sends a pipeline in pieces, each of which may be answered before the next arrives. Of two
 * consecutive pieces, at least one has over 6,000 bytes. So a call starts for certain only between
 * two small bursts of input, or at either end of a transaction.
 */
final class TransientErrors {
  /** Less than a TCP segment. */
  private static final int MAX_SMALL_BURST_BYTES = 1_024;

  private final Connection connection;

  /** The input since all requests were last answered. */
  private long burstBytes;

  private boolean hasCallEffect;

  /** An effect up to the previous burst, which was small. It counts if this one is large. */
  private boolean hasEarlierEffect;

  private boolean hasTransactionEnded;

  TransientErrors(Connection connection) {
    this.connection = connection;
  }

  /** Runs before input is queued. */
  void recordInput(int byteCount) {
    if (connection.getReplies().isIdle() && connection.isAtCloseBoundary()) {
      boolean hasEffect = !hasTransactionEnded && mayHaveEffect();
      hasCallEffect = hasEffect && isBurstLarge();
      hasEarlierEffect = hasEffect && !isBurstLarge();
      burstBytes = 0;
    }
    burstBytes += byteCount;
  }

  /**
   * Returns what to send for {@code reply}, the oldest one.
   *
   * @param isWrite whether the command has an effect unless it gets {@code NOTAPPLIED}
   */
  Reply finishReply(Reply reply, boolean isWrite, boolean isExec) {
    hasTransactionEnded = isExec;
    if (!Failures.isNotApplied(reply)) {
      hasCallEffect |= isWrite;
      return reply;
    }
    if ((isExec ? hasCallEffect : mayHaveEffect())
        || connection.getReplies().getQueuedCount() > 1
        || !connection.getInput().isBetweenRequests()) {
      return reply;
    }
    // Any rest of the call is discarded.
    connection.getSession().quit();
    return Reply.error("LOADING " + ((Reply.SimpleError) reply).message());
  }

  private boolean mayHaveEffect() {
    return hasCallEffect || (hasEarlierEffect && isBurstLarge());
  }

  private boolean isBurstLarge() {
    return burstBytes > MAX_SMALL_BURST_BYTES;
  }
}
