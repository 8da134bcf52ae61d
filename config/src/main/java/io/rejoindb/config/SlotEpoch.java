package io.rejoindb.config;

/**
 * Orders the owners of a slot, and so the copies of its rows. It never decides who may serve.
 *
 * @param ballotNumber that of the latest ballot before the owner got the slot, or 0
 * @param moveNumber 0 if that ballot assigned the slot; it rises with each move
 */
public record SlotEpoch(int ballotNumber, long moveNumber) implements Comparable<SlotEpoch> {
  /** Precedes all epochs: the group has no record of the slot. */
  public static final SlotEpoch NONE = fromLong(-1);

  public static final SlotEpoch INITIAL = new SlotEpoch(0, 0);

  /** Decodes {@link #toLong}. The epochs of formats 4 and 5 keep their order. */
  public static SlotEpoch fromLong(long value) {
    return new SlotEpoch((int) (value >> Integer.SIZE), Integer.toUnsignedLong((int) value));
  }

  /** Returns the number that stands for this epoch on disk, in messages and in the change feed. */
  public long toLong() {
    return ((long) ballotNumber << Integer.SIZE) + moveNumber;
  }

  /**
   * Returns whether a ballot gave the slot to its owner, so that no release precedes this epoch.
   */
  public boolean isAssigned() {
    return ballotNumber > 0 && moveNumber == 0;
  }

  public boolean isAfter(SlotEpoch other) {
    return compareTo(other) > 0;
  }

  public SlotEpoch max(SlotEpoch other) {
    return other.isAfter(this) ? other : this;
  }

  @Override
  public int compareTo(SlotEpoch other) {
    return Long.compare(toLong(), other.toLong());
  }

  @Override
  public String toString() {
    return ballotNumber + "." + moveNumber;
  }
}
