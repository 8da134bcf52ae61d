package io.rejoindb.config;

import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.HistoryId;
import java.util.UUID;

/**
 * One group's part in an unfinished move.
 *
 * @param peer the other group: the source in an import, and otherwise the target
 * @param sourceHistory the source's history when the move began
 * @param epoch the ownership epoch that the slots get
 * @param freezeNumber counts the source's freezes; at the target, the one that it is ready for
 */
public record SlotMove(
    UUID id,
    SlotSet slots,
    GroupId peer,
    HistoryId sourceHistory,
    SlotEpoch epoch,
    Step step,
    int freezeNumber) {
  /** A target stops an import that would leave less free space than this. */
  public static final long MIN_AVAILABLE_BYTES = 256 << 20;

  /** The order is part of the disk format. */
  public enum Step {
    /** The source serves the slots while it copies them. */
    EXPORTING,
    /** The source holds the requests for the slots. */
    FROZEN,
    /**
     * The source has given the slots away, and keeps their rows until the target has acquired them.
     */
    RELEASED,

    /** The target receives rows, which no command sees. */
    IMPORTING,
    /** The target has all rows, and holds requests until it learns the source's decision. */
    READY,
    /** The group deletes the rows of slots that it has given away, or will not get. */
    DROPPING
  }

  /** Returns the free space that an import needs. Compaction makes a second copy of the rows. */
  public static long computeNeededBytes(long sizeBytes) {
    return 2 * sizeBytes + MIN_AVAILABLE_BYTES;
  }

  public SlotMove withStep(Step nextStep) {
    return withStep(nextStep, freezeNumber);
  }

  public SlotMove withStep(Step nextStep, int nextFreezeNumber) {
    return new SlotMove(id, slots, peer, sourceHistory, epoch, nextStep, nextFreezeNumber);
  }

  public boolean isImport() {
    return step == Step.IMPORTING || step == Step.READY;
  }

  /** Returns whether this group is the source, and may still release the slots or abort. */
  public boolean isUndecided() {
    return step == Step.EXPORTING || step == Step.FROZEN;
  }

  /** Returns whether the group has all rows of the slots as of a freeze, and does not own them. */
  public boolean hasCompleteRows() {
    return step == Step.RELEASED || step == Step.READY;
  }

  /** Returns whether a build before format 6 gave the slots up without copying their rows. */
  public boolean isYielded() {
    return step == Step.RELEASED && freezeNumber == 0;
  }

  /** Returns the epoch for which the rows were copied, or in which yielded rows were owned. */
  public SlotEpoch getRowEpoch() {
    UUID storedValue = sourceHistory.value();
    return isYielded() && storedValue.getMostSignificantBits() == 0
        ? SlotEpoch.fromLong(storedValue.getLeastSignificantBits())
        : epoch;
  }
}
