package io.rejoindb.server.http;

import io.rejoindb.admin.protocol.AdminAction;
import io.rejoindb.consensus.status.RequestResult;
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
      case AdminAction.ClaimSlots claim ->
          mover.claimSlots(claim.orphanedSlots(), claim.lostGroups(), result::complete);
      case AdminAction.ResolveDisputes resolution ->
          mover.resolveDisputes(resolution.lostGroups(), resolution.slots(), result::complete);
      case AdminAction.ResolveSelectedDisputes resolution ->
          mover.resolveDisputes(
              resolution.lostGroups(), resolution.decodeSlots(), result::complete);
      case AdminAction.RetireGroup _ -> mover.retireGroup(result::complete);
      case AdminAction.AnnounceGroups(int limit) -> {
        mover.raiseGroupIdLimit(limit);
        result.complete(RequestResult.accept("the group id limit is at least " + limit));
      }
    }
    return result
        .completeOnTimeout(
            RequestResult.reject("the outcome is not known yet; run again"),
            TIMEOUT_SECONDS,
            TimeUnit.SECONDS)
        .join();
  }
}
