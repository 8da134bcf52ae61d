package io.rejoindb.config;

import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.HistoryId;
import java.util.UUID;

/**
 * One group's part in an unfinished move.
 *
 * @param peer the other group: the source in an import, and otherwise the target
 * @param sourceHistory the source's history when the move began; see also {@link #createYield}
 * @param epoch the ownership epoch that the slots get
 * @param freezeNumber counts the source's freezes; at the target, the one that it is ready for
 */
public record SlotMove(
    UUID id,
    SlotSet slots,
    GroupId peer,
    HistoryId sourceHistory,
    long epoch,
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

  /**
   * Returns a release without a copy, of slots that were owned in {@code rowEpoch}. That takes the
   * field of the source's history, which no release reads in such a move.
   */
  public static SlotMove createYield(
      UUID id, SlotSet slots, GroupId peer, long peerEpoch, long rowEpoch) {
    return new SlotMove(
        id, slots, peer, new HistoryId(new UUID(0, rowEpoch)), peerEpoch, Step.RELEASED, 0);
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

  /** Returns whether a confirmation released the slots, without copying their rows to the peer. */
  public boolean isYielded() {
    return step == Step.RELEASED && freezeNumber == 0;
  }

  /** Returns whether {@link #createYield} created this move, and not an earlier release. */
  public boolean hasStoredRowEpoch() {
    return isYielded() && sourceHistory.value().getMostSignificantBits() == 0;
  }

  /**
   * Returns the epoch in which the rows were owned, or for which they were copied. For a move that
   * an earlier release has yielded, it is only an upper bound.
   */
  public long getRowEpoch() {
    return hasStoredRowEpoch() ? sourceHistory.value().getLeastSignificantBits() : epoch;
  }

  /**
   * Returns whether the complete rows of this move are known to be more recent than those of {@code
   * other}. The rows that an owner has written in an epoch follow those that were copied to it for
   * that epoch.
   */
  public boolean hasNewerRowsThan(SlotMove other) {
    if (hasUnknownRowEpoch()) {
      return false;
    }
    return getRowEpoch() != other.getRowEpoch()
        ? getRowEpoch() > other.getRowEpoch()
        : !other.hasStoredRowEpoch() && (isYielded() || other.isYielded());
  }

  /**
   * Returns whether the complete rows of this move can be more recent than those of {@code other},
   * if either has only an upper bound of its {@link #getRowEpoch}.
   */
  public boolean mayHaveNewerRowsThan(SlotMove other) {
    return hasNewerRowsThan(other)
        || (other.hasUnknownRowEpoch()
            ? getRowEpoch() > 0
            : hasUnknownRowEpoch() && epoch > other.getRowEpoch());
  }

  private boolean hasUnknownRowEpoch() {
    return isYielded() && !hasStoredRowEpoch();
  }
}
