package io.rejoindb.records.moves;

import io.rejoindb.config.SlotAssignment;
import io.rejoindb.config.SlotClaim;
import io.rejoindb.config.SlotMove;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.SlotSet;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import java.util.List;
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
            context.findLeastFreeSpace(
                space -> context.commitStep(_ -> beginImport(context, request, space), callback));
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
    return export != null && export.isUndecided() && !source.needsConfirmation();
  }

  private static MoveReply beginImport(
      MoveContext context, MoveRequest.Import request, MoveReply.FreeSpace space) {
    KeyspaceWriter keyspace = context.writer.getKeyspace();
    SlotOwnership ownership = keyspace.getOwnership();
    SlotMove move = request.move();
    if (Importer.findImport(keyspace, move.id()) != null) {
      return Importer.describeImport(keyspace, move.id());
    }
    String refusal = context.findMoveRefusal(context.group, move.slots());
    refusal = refusal != null ? refusal : Retirement.findRefusal(context, keyspace);
    if (refusal != null) {
      return new MoveReply.Refused(refusal);
    }
    if (ownership.getHighestEpoch(move.slots()) >= move.epoch()
        || ownership.getOwnedSlots().union(context.claimedSlots).intersects(move.slots())) {
      return new MoveReply.Refused(
          "group %s has a conflicting claim to slots %s; run verify"
              .formatted(context.group, move.slots()));
    }
    for (SlotClaim hint : context.listAllHints()) {
      // A source that was named as lost may not have heard of the claim yet.
      SlotSet claimed = move.slots().intersect(new SlotSet(List.of(hint.slots())));
      if (!claimed.isEmpty()
          && hint.epoch() > move.epoch()
          && !hint.owner().equals(move.peer())
          && !context.port.isRemoved(hint.owner())) {
        return new MoveReply.Refused(
            "group %s owns slots %s too; run verify".formatted(hint.owner(), claimed));
      }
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
    if (released.hasStoredRowEpoch()) {
      raiseEpoch(keyspace, released);
    } else if (move != null
        && move.step() == SlotMove.Step.READY
        && move.freezeNumber() == released.freezeNumber()
        && move.slots().equals(released.slots())) {
      long keyCount = ImportRows.readKeyCount(keyspace, move.id());
      SlotTransfers.removeMove(keyspace, move);
      SlotTransfers.acquireSlots(context, keyspace, move.slots(), move.epoch(), keyCount);
    } else if (move != null && !released.slots().containsAll(move.slots())) {
      // The source has adopted some of the slots, and keeps the rows of the others for a claim.
      Importer.discardImport(keyspace, move.id());
    }
    return keyspace
            .getOwnership()
            .selectSlots(assignment -> provesAcquisition(assignment, released))
            .containsAll(released.slots())
        ? MoveReply.Status.ACQUIRED
        : Importer.describeImport(keyspace, released.id());
  }

  private static boolean provesAcquisition(SlotAssignment assignment, SlotMove released) {
    long epoch = assignment.epoch();
    return epoch == released.epoch()
        || SlotAssignment.continuesRows(epoch, released.epoch())
        || (!assignment.isOwned()
            && epoch > released.epoch()
            && SlotAssignment.differsOnlyByMoves(epoch, released.epoch()));
  }

  /** Serves a {@link DisputeResolver}, whose group is about to yield slots that both groups own. */
  private static void raiseEpoch(KeyspaceWriter keyspace, SlotMove yielded) {
    SlotOwnership own = keyspace.getOwnership();
    SlotSet slots =
        own.selectSlots(assignment -> assignment.isOwned() && assignment.epoch() < yielded.epoch())
            .intersect(yielded.slots());
    if (!slots.isEmpty() && !own.needsConfirmation() && own.listMoves(slots).isEmpty()) {
      keyspace.setOwnership(own.assignSlots(slots, yielded.epoch(), null), slots);
    }
  }

  static MoveReply discardImport(KeyspaceWriter keyspace, MoveRequest.Discard request) {
    if (request.position() == null
        || request.position().equals(ImportRows.readPosition(keyspace, request.moveId()))) {
      Importer.discardImport(keyspace, request.moveId());
    }
    return Importer.describeImport(keyspace, request.moveId());
  }

  /** Discards the imports whose release a new history of their {@code source} may have lost. */
  static void discardImportsOfEarlierHistories(KeyspaceWriter keyspace, MoveReply.Report source) {
    for (SlotMove move : keyspace.getOwnership().moves()) {
      SlotMove export = source.ownership().findMove(move.id());
      if (move.peer().equals(source.group())
          && !move.sourceHistory().equals(source.history())
          && (export == null || export.isUndecided())
          && source.ownership().getOwnedSlots().intersects(move.slots())) {
        Importer.discardImport(keyspace, move.id());
      }
    }
  }
}
