package io.rejoindb.records.routing;

import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.port.ServingSession;
import io.rejoindb.records.execution.session.CommittedState;
import io.rejoindb.records.execution.session.SessionContext;
import io.rejoindb.records.keyspace.Timeline;
import io.rejoindb.records.request.ClientWatermark;
import io.rejoindb.resp.Reply;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** What {@code RJ.SESSION} has asked one connection to check before it executes requests. */
public final class SessionCheck {
  private @Nullable ClientWatermark givenWatermark;
  private @Nullable ClientWatermark unverifiedWatermark;
  private @Nullable Reply error;

  /** Is set while {@link #error} is that of the group's proof. */
  private @Nullable BooleanSupplier isProofStored;

  private boolean checksStoredProof;
  private boolean mayStoreProof;

  /**
   * Starts over, with a {@code watermark} to verify or an {@code mismatchError}, or with neither.
   */
  public void resetCheck(@Nullable ClientWatermark watermark, @Nullable Reply mismatchError) {
    givenWatermark = watermark;
    boolean needsCheck = checksStoredProof && mismatchError == null;
    unverifiedWatermark = watermark == null && needsCheck ? ClientWatermark.NONE : watermark;
    error = mismatchError;
    isProofStored = null;
  }

  /**
   * Makes the check fail while the group stores the proof of a rollback.
   *
   * @param mayStore whether this connection's own watermark becomes such a proof
   */
  public void enableStoredProof(boolean mayStore) {
    checksStoredProof = true;
    mayStoreProof = mayStore;
    resetCheck(givenWatermark, error);
  }

  /**
   * Returns the answer to every data command once the check has failed, and otherwise null. A check
   * that only the group's proof has failed starts over when that proof is gone.
   */
  public @Nullable Reply findError() {
    if (isProofStored != null && !isProofStored.getAsBoolean()) {
      resetCheck(givenWatermark, null);
    }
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
    CommittedState committed = context.committed();
    if (unverifiedWatermark != null
        && !(checksStoredProof
            && (committed.findTimeline() == null || committed.findRollbackError() != null))
        && unverifiedWatermark.isReachedBy(
            session.history(),
            session.startIndex().max(context.store().getAppliedIndex()),
            context.committed().findTimeline())) {
      unverifiedWatermark = null;
    }
  }

  /**
   * Decides the check of {@code watermark}, unless the client has replaced it.
   *
   * @param storedError that of the group's proof of a rollback, or null
   * @param isProofStored returns whether this replica still serves, with such a proof
   */
  void verifyWatermark(
      ClientWatermark watermark,
      History history,
      LogIndex confirmedIndex,
      Timeline timeline,
      @Nullable String storedError,
      BooleanSupplier isProofStored) {
    if (watermark.equals(unverifiedWatermark)) {
      unverifiedWatermark = null;
      error = watermark.findRollbackError(history, confirmedIndex, timeline);
      if (error == null && checksStoredProof && storedError != null) {
        error = Reply.error(storedError);
        this.isProofStored = isProofStored;
      }
    }
  }

  /** Returns the error that the group should store because of {@code watermark}, or null. */
  @Nullable String findProof(
      ClientWatermark watermark, History history, LogIndex confirmedIndex, Timeline timeline) {
    return mayStoreProof
            && watermark.equals(unverifiedWatermark)
            && !watermark.isTooOld(history, timeline)
            && watermark.findRollbackError(history, confirmedIndex, timeline)
                instanceof Reply.SimpleError(String message)
        ? message + "; an administrator accepts the loss with RJ.ACCEPTLOSS at a gateway"
        : null;
  }
}
