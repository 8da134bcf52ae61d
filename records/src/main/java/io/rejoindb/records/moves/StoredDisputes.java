package io.rejoindb.records.moves;

import io.rejoindb.config.SlotAssignment;
import io.rejoindb.config.SlotMove;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.SlotSet;
import io.rejoindb.records.keyspace.DisputeRow;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Maintains the {@link DisputeRow}. A slot leaves it by a resolution, a restore, or a survey of all
 * groups that finds no competing copy. One group's report is not enough, since a copy can move.
 */
final class StoredDisputes {
  private static final long SURVEY_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long SURVEY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final MoveContext context;
  private final Runnable onSlotsRemoved;

  /** Includes an addition at once, and a removal after its commit. */
  private DisputeRow row;

  private boolean isSurveyPending;

  StoredDisputes(MoveContext context, Runnable onSlotsRemoved) {
    this.context = context;
    this.onSlotsRemoved = onSlotsRemoved;
    row = context.writer.getKeyspace().getInitialDisputeRow();
  }

  SlotSet getSlots() {
    return row.getSlots();
  }

  /** See {@link DisputeRow#restoreEpochs}. */
  SlotOwnership restoreEpochs(SlotOwnership own) {
    return row.restoreEpochs(own);
  }

  /** Returns the slots of {@code own} of which {@code reports} have a copy that may be newer. */
  SlotSet findContestedSlots(SlotOwnership own, List<MoveReply.Report> reports) {
    SlotOwnership served = row.restoreEpochs(own);
    SlotSet owned = own.getOwnedSlots();
    BitSet contested = new BitSet();
    for (MoveReply.Report report : reports) {
      SlotOwnership other = report.ownership();
      other.getOwnedSlots().intersect(owned).toBits().stream()
          .filter(slot -> isCompetingOwner(other, other.getEpoch(slot), served.getEpoch(slot)))
          .forEach(contested::set);
      for (SlotMove move : other.moves()) {
        move.slots().intersect(owned).toBits().stream()
            .filter(slot -> isCompetingMove(other, move, served.getEpoch(slot), reports))
            .forEach(contested::set);
      }
    }
    return SlotSet.ofBits(contested);
  }

  /**
   * Replaces the row in the task of a confirmation, before that raises the epochs. Reads no row.
   */
  void storeSlots(KeyspaceWriter keyspace, List<MoveReply.Report> reports) {
    SlotOwnership own = keyspace.getOwnership();
    row = DisputeRow.createRow(findContestedSlots(own, reports), row.restoreEpochs(own));
    row.writeRow(keyspace);
  }

  /** Only a task may call it, before it changes anything else. */
  void removeSlots(KeyspaceWriter keyspace, SlotSet slots) {
    if (getSlots().intersects(slots)) {
      DisputeRow.removeSlots(keyspace, slots);
      context.writer.addCommitAction(_ -> {
        row = row.withoutSlots(slots);
        onSlotsRemoved.run();
      });
    }
  }

  void scheduleSurvey() {
    if (!isSurveyPending && !getSlots().isEmpty()) {
      isSurveyPending = true;
      context.writer.scheduleTask(SURVEY_INTERVAL_NANOS, this::startSurvey);
    }
  }

  private void startSurvey() {
    DisputeRow surveyedRow = row;
    new GroupSurvey(context, getSlots(), _ -> false, reports -> handleReports(surveyedRow, reports))
        .start(SURVEY_TIMEOUT_NANOS, _ -> endSurvey());
  }

  private void handleReports(DisputeRow surveyedRow, List<MoveReply.Report> reports) {
    context
        .writer
        .openQueue()
        .addTask(keyspace -> {
          SlotOwnership own = keyspace.getOwnership();
          if (row.equals(surveyedRow) && !own.needsConfirmation()) {
            removeSlots(keyspace, getSlots().subtract(findContestedSlots(own, reports)));
          }
        });
    endSurvey();
  }

  private void endSurvey() {
    isSurveyPending = false;
    scheduleSurvey();
  }

  /**
   * An unconfirmed owner yields if its epoch is verified and the lower one. A claimant keeps
   * serving the slots of a returned group that has never claimed or confirmed them.
   */
  private static boolean isCompetingOwner(SlotOwnership other, long epoch, long ownEpoch) {
    return other.needsConfirmation()
        ? epoch > ownEpoch || !SlotAssignment.isVerified(epoch)
        : SlotAssignment.followsConfirmation(epoch)
            || !SlotAssignment.isSupersededByAdoption(epoch, ownEpoch);
  }

  private static boolean isCompetingMove(
      SlotOwnership other, SlotMove move, long ownEpoch, List<MoveReply.Report> reports) {
    boolean isComplete =
        move.step() == SlotMove.Step.RELEASED
            || (move.step() == SlotMove.Step.READY
                && !(other.needsConfirmation() && SlotAssignment.isVerified(ownEpoch)));
    return (isComplete && move.getRowEpoch() > ownEpoch)
        || (move.isImport()
            && isCompetingOwner(other, move.epoch(), ownEpoch)
            && reports.stream().anyMatch(report -> hasReleased(report.ownership(), move)));
  }

  private static boolean hasReleased(SlotOwnership source, SlotMove move) {
    SlotMove export = source.findMove(move.id());
    return export != null && export.step() == SlotMove.Step.RELEASED;
  }
}
