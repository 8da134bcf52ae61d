package io.rejoindb.records.moves;

import io.rejoindb.config.SlotEpoch;
import io.rejoindb.config.SlotMove;
import io.rejoindb.config.SlotSet;
import io.rejoindb.records.feed.StreamStarts;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.records.keyspace.SlotRows;

/** The changes of a group's ownership, each with its effect on the key count. */
final class SlotTransfers {
  private SlotTransfers() {}

  static void putMove(KeyspaceWriter keyspace, SlotMove move) {
    keyspace.setOwnership(keyspace.getOwnership().withMove(move), move.slots());
  }

  static void removeMove(KeyspaceWriter keyspace, SlotMove move) {
    ImportRows.deleteRows(keyspace, move.id());
    keyspace.setOwnership(keyspace.getOwnership().withoutMove(move.id()), move.slots());
  }

  /** Gives the slots of {@code move} to its peer, and hides their {@code keyCount} records. */
  static void releaseSlots(KeyspaceWriter keyspace, SlotMove move, long keyCount) {
    keyspace.setOwnership(
        keyspace
            .getOwnership()
            .assignSlots(move.slots(), move.epoch(), move.peer())
            .withMove(move.withStep(SlotMove.Step.RELEASED)),
        move.slots());
    SlotRows.addKeyCount(keyspace, -keyCount);
  }

  /** Takes {@code slots}, and shows their {@code keyCount} records. */
  static void acquireSlots(
      MoveContext context, KeyspaceWriter keyspace, SlotSet slots, SlotEpoch epoch, long keyCount) {
    StreamStarts.prepareAcquisition(
        keyspace, context.writer.getSession(), context.getCommittedIndex());
    keyspace.setOwnership(keyspace.getOwnership().assignSlots(slots, epoch, null), slots);
    SlotRows.addKeyCount(keyspace, keyCount);
  }
}
