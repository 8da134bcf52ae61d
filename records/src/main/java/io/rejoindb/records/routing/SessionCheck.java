package io.rejoindb.records.routing;

import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.port.ServingSession;
import io.rejoindb.records.execution.session.SessionContext;
import io.rejoindb.records.keyspace.Timeline;
import io.rejoindb.records.request.ClientWatermark;
import io.rejoindb.resp.Reply;
import org.jspecify.annotations.Nullable;

/** What {@code RJ.SESSION} has asked one connection to check before it executes requests. */
public final class SessionCheck {
  private @Nullable ClientWatermark givenWatermark;
  private @Nullable ClientWatermark unverifiedWatermark;
  private @Nullable Reply error;

  /**
   * Starts over, with a {@code watermark} to verify or an {@code mismatchError}, or with neither.
   */
  public void resetCheck(@Nullable ClientWatermark watermark, @Nullable Reply mismatchError) {
    givenWatermark = watermark;
    unverifiedWatermark = watermark;
    error = mismatchError;
  }

  /** Returns the answer to every data command once the check has failed, and otherwise null. */
  public @Nullable Reply findError() {
    return error;
  }

  /** Returns the client's watermark, whether or not it has been verified. */
  public @Nullable ClientWatermark findWatermark() {
    return givenWatermark;
  }

  public boolean hasPassed() {
    return unverifiedWatermark == null && error == null;
  }

  @Nullable ClientWatermark findUnverifiedWatermark() {
    return unverifiedWatermark;
  }

  /** Only a failed check needs a quorum: the start index and the applied index are committed. */
  void acceptIfReached(SessionContext context) {
    ServingSession session = context.session();
    if (unverifiedWatermark != null
        && unverifiedWatermark.isReachedBy(
            session.history(),
            session.startIndex().max(context.store().getAppliedIndex()),
            context.committed().findTimeline())) {
      unverifiedWatermark = null;
    }
  }

  /** Decides the check of {@code watermark}, unless the client has replaced it. */
  void verifyWatermark(
      ClientWatermark watermark, History history, LogIndex confirmedIndex, Timeline timeline) {
    if (watermark.equals(unverifiedWatermark)) {
      unverifiedWatermark = null;
      error = watermark.findRollbackError(history, confirmedIndex, timeline);
    }
  }
}
