package io.rejoindb.server.moves;

import io.rejoindb.config.BallotState;
import io.rejoindb.config.SlotMove;
import io.rejoindb.config.SlotOwnership;
import java.util.List;
import java.util.function.Consumer;

/** Describes the steps of moves as a replica applies them. One thread at a time calls it. */
public final class MoveLogger {
  private final Consumer<String> log;
  private SlotOwnership previous = SlotOwnership.createInitial(List.of());

  public MoveLogger(Consumer<String> log) {
    this.log = log;
  }

  public void onOwnershipChanged(SlotOwnership current) {
    if (current.needsConfirmation() != previous.needsConfirmation()) {
      log.accept(
          current.needsConfirmation()
              ? "the new history waits for a ballot to assign its slots"
              : "the new history owns slots " + current.getOwnedSlots());
    }
    BallotState state = current.ballotState();
    if (!state.lock().equals(previous.ballotState().lock())
        || state.isLocked() != previous.ballotState().isLocked()) {
      log.accept(
          "ballot %d has %s"
              .formatted(
                  state.lock().number(),
                  state.isLocked() ? "locked the group" : "assigned the slots"));
    }
    for (SlotMove move : current.moves()) {
      if (!move.equals(previous.findMove(move.id()))) {
        log.accept(
            "move %s with group %s is %s: slots %s"
                .formatted(move.id(), move.peer(), move.step(), move.slots()));
      }
    }
    for (SlotMove move : previous.moves()) {
      if (current.findMove(move.id()) == null) {
        log.accept(
            "move "
                + move.id()
                + current.aborts().stream()
                    .filter(abort -> abort.moveId().equals(move.id()))
                    .map(abort -> " is aborted: " + abort.reason())
                    .findFirst()
                    .orElse(" has ended"));
      }
    }
    previous = current;
  }
}
