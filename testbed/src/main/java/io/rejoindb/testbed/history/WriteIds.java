package io.rejoindb.testbed.history;

import java.util.random.RandomGenerator;

/**
 * The layout of a write id: a 27-bit source id, which identifies one history, above a 36-bit
 * sequence number. Write ids are primitive because a run handles millions of them per second.
 */
public final class WriteIds {
  /** Stands for the value of a key that does not exist. */
  public static final long ABSENT = 0;

  private static final int SEQUENCE_BITS = 36;
  private static final int SOURCE_BITS = 27;

  private WriteIds() {}

  /** Returns a random source id, which is never that of {@link #ABSENT}. */
  public static int drawSourceId(RandomGenerator random) {
    return random.nextInt(1, 1 << SOURCE_BITS);
  }

  public static long create(int sourceId, long sequenceNumber) {
    return (long) sourceId << SEQUENCE_BITS | sequenceNumber;
  }

  public static int getSourceId(long writeId) {
    return (int) (writeId >>> SEQUENCE_BITS);
  }

  /** Returns {@code SOURCE:SEQUENCE}, or {@code absent}. */
  public static String format(long writeId) {
    return writeId == ABSENT
        ? "absent"
        : "%x:%d".formatted(getSourceId(writeId), writeId & ((1L << SEQUENCE_BITS) - 1));
  }
}
