package io.rejoindb.gateway.session;

import io.rejoindb.connection.backend.Connection;
import io.rejoindb.gateway.ordering.Failures;
import io.rejoindb.resp.Reply;

/**
 * Gives redis-py a connection error for a call that had no effect, since the workers of Celery and
 * RQ exit after any other error. The library may then repeat the whole call.
 */
final class TransientErrors {
  private final Connection connection;
  private boolean hasCallEffect;
  private boolean hasTransactionEnded;

  TransientErrors(Connection connection) {
    this.connection = connection;
  }

  /** Runs before input is queued. A pause within a long pipeline does not start another call. */
  void recordInput() {
    if (connection.getReplies().isIdle()
        && connection.isAtCloseBoundary()
        && (hasTransactionEnded || connection.isInputBurstSmall())) {
      hasCallEffect = false;
    }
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
    if (hasCallEffect
        || connection.getReplies().getQueuedCount() > 1
        || !connection.getInput().isBetweenRequests()) {
      return reply;
    }
    // Any rest of the call is discarded.
    connection.getSession().quit();
    return Reply.error("LOADING " + ((Reply.SimpleError) reply).message());
  }
}
