package io.rejoindb.server.http;

import io.rejoindb.admin.protocol.AdminAction;
import io.rejoindb.admin.protocol.Json;
import io.rejoindb.consensus.status.RequestResult;
import io.rejoindb.records.moves.BallotReply;
import io.rejoindb.records.moves.SlotMover;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Passes an administrator's slot actions to the leader's {@link SlotMover}, and waits for the
 * result.
 */
final class SlotActions {
  private static final long TIMEOUT_SECONDS = 8;

  private SlotActions() {}

  static RequestResult runAction(SlotMover mover, AdminAction.SlotAction action) {
    CompletableFuture<RequestResult> result = new CompletableFuture<>();
    switch (action) {
      case AdminAction.MoveSlots move ->
          mover.startMove(move.slots(), move.target(), result::complete);
      case AdminAction.AbortMove abort -> mover.abortMove(abort.moveId(), result::complete);
      case AdminAction.BallotStep step ->
          mover.handleBallotRequest(
              step.toRequest(), reply -> result.complete(convertReply(reply)));
    }
    return result
        .completeOnTimeout(
            RequestResult.reject("the outcome is not known yet; run again"),
            TIMEOUT_SECONDS,
            TimeUnit.SECONDS)
        .join();
  }

  private static RequestResult convertReply(BallotReply reply) {
    return switch (reply) {
      case BallotReply.Reported(var report) -> RequestResult.accept(Json.format(report));
      case BallotReply.Refused(String reason) -> RequestResult.reject(reason);
    };
  }
}
