package io.rejoindb.records.moves;

import io.rejoindb.config.SlotMove;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.SlotSet;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import java.util.function.Consumer;

/**
 * The target's steps other than the copy. Each runs in the entry whose commit releases its reply.
 */
final class ImportSteps {
  private ImportSteps() {}

  /**
   * Passes the reply to a {@code request} for a move without an import to {@code callback}. The
   * source must confirm the move first: after a forced recovery, this group's log cannot tell a
   * delayed duplicate from a new request.
   */
  static void requestImport(
      MoveContext context, MoveRequest.Import request, Consumer<MoveReply> callback) {
    Runnable begin =
        () ->
            context.findLeastFreeSpace(space ->
                context.commitMoveStep(_ -> beginImport(context, request, space), callback));
    if (request.isDryRun()) {
      begin.run();
      return;
    }
    context.sendRequest(
        request.move().peer(),
        context.createSurvey(),
        reply -> {
          if (reply instanceof MoveReply.Report source
              && isExporting(source.ownership(), request.move())) {
            begin.run();
          } else {
            callback.accept(MoveReply.Status.UNAVAILABLE);
          }
        });
  }

  private static boolean isExporting(SlotOwnership source, SlotMove move) {
    SlotMove export = source.findMove(move.id());
    return export != null && export.isUndecided();
  }

  private static MoveReply beginImport(
      MoveContext context, MoveRequest.Import request, MoveReply.FreeSpace space) {
    KeyspaceWriter keyspace = context.writer.getKeyspace();
    SlotOwnership ownership = keyspace.getOwnership();
    SlotMove move = request.move();
    if (Importer.findImport(keyspace, move.id()) != null) {
      return Importer.describeImport(keyspace, move.id());
    }
    if (move.epoch().ballotNumber() < ownership.ballotState().assignedNumber()) {
      return new MoveReply.Refused("a ballot has ended move " + move.id());
    }
    if (!move.epoch().isAfter(ownership.getHighestEpoch(move.slots()))
        || ownership.getOwnedSlots().intersects(move.slots())) {
      return new MoveReply.Refused(
          "group %s has owned slots %s after their source; run verify"
              .formatted(context.group, move.slots()));
    }
    long windowMillis = keyspace.getTokens().getPolicy().window().toMillis();
    if (windowMillis < request.tokenWindowMillis()) {
      return new MoveReply.Refused(
          "the token window of group %s is %d ms, and the source's is %d ms"
              .formatted(context.group, windowMillis, request.tokenWindowMillis()));
    }
    long neededBytes = SlotMove.computeNeededBytes(request.sizeBytes());
    if (space.availableBytes() < neededBytes) {
      return Importer.createSpaceRefusal(space, neededBytes);
    }
    // The source repeats the request until the rows of an earlier move are dropped.
    if (request.isDryRun()
        || !ownership.listMoves(move.slots()).isEmpty()
        || ownership.moves().stream().filter(SlotMove::isImport).count()
            >= SlotMover.MAX_MOVE_COUNT) {
      return MoveReply.Status.ABSENT;
    }
    SlotTransfers.putMove(keyspace, move);
    return new MoveReply.Importing(null, 0, 0);
  }

  static MoveReply acquireSlots(MoveContext context, KeyspaceWriter keyspace, SlotMove released) {
    SlotMove move = Importer.findImport(keyspace, released.id());
    if (move != null
        && move.step() == SlotMove.Step.READY
        && move.freezeNumber() == released.freezeNumber()
        && move.slots().equals(released.slots())) {
      long keyCount = ImportRows.readKeyCount(keyspace, move.id());
      SlotTransfers.removeMove(keyspace, move);
      SlotTransfers.acquireSlots(context, keyspace, move.slots(), move.epoch(), keyCount);
    }
    SlotOwnership own = keyspace.getOwnership();
    // Before the first ballot, a later epoch can be that of a claim, which started without the
    // rows.
    SlotSet acquiredSlots =
        own.selectSlots(assignment ->
            assignment.epoch().equals(released.epoch())
                || (own.ballotState().hasAssignment()
                    && assignment.epoch().isAfter(released.epoch())));
    return acquiredSlots.containsAll(released.slots())
        ? MoveReply.Status.ACQUIRED
        : Importer.describeImport(keyspace, released.id());
  }

  static MoveReply discardImport(KeyspaceWriter keyspace, MoveRequest.Discard request) {
    if (request.position() == null
        || request.position().equals(ImportRows.readPosition(keyspace, request.moveId()))) {
      Importer.discardImport(keyspace, request.moveId());
    }
    return Importer.describeImport(keyspace, request.moveId());
  }
}
