package io.rejoindb.records.routing;

import io.rejoindb.config.SlotAssignment;
import io.rejoindb.config.SlotMove;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.records.execution.ActiveSession;
import io.rejoindb.records.request.Request;
import io.rejoindb.resp.Reply;
import org.jspecify.annotations.Nullable;

/**
 * What a leader does with a request, by the ownership after all that it has executed. That may not
 * be committed, which is safe: the execution checks again, and a target holds what arrives too
 * early.
 */
sealed interface SlotRoute {
  SlotRoute EXECUTE = new Execute();
  SlotRoute AWAIT_MOVE =
      new Hold(
          Reply.error(
              "NOTAPPLIED the slot is moving between groups, and one of them does not respond"));
  SlotRoute AWAIT_CONFIRMATION =
      new Hold(
          Reply.error(
              "NOTAPPLIED this group was recovered, and waits for a ballot to assign its slots; see status"));

  record Execute() implements SlotRoute {}

  record Hold(Reply timeoutError) implements SlotRoute {}

  record Redirect(@Nullable GroupId owner) implements SlotRoute {}

  static SlotRoute findRoute(@Nullable ActiveSession session, Request request) {
    SlotOwnership ownership = session == null ? null : session.executor.findOwnership();
    if (session == null) {
      return EXECUTE;
    }
    if (ownership == null) {
      // Only the executor knows whether the session starts a history.
      return session.context.session().history().epoch() > 0 ? AWAIT_CONFIRMATION : EXECUTE;
    }
    if (ownership.needsConfirmation()) {
      return AWAIT_CONFIRMATION;
    }

    // A feed request reads the group's log, whoever owns the slot of its key.
    if (request.isServedUnder(ownership) || request.findFeedRequest() != null) {
      return EXECUTE;
    }
    int slot = request.getKeySlot();
    if (slot == Request.NO_SLOT || ownership.ownsSlot(slot)) {
      return AWAIT_MOVE;
    }
    SlotMove move = ownership.findImport(slot);
    if (move != null) {
      return move.step() == SlotMove.Step.READY ? AWAIT_MOVE : new Redirect(move.peer());
    }
    SlotAssignment assignment = ownership.findAssignment(slot);
    return new Redirect(assignment == null ? null : assignment.recipient());
  }
}
