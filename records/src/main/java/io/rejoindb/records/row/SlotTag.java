package io.rejoindb.records.row;

import java.nio.ByteBuffer;

/**
 * A slot in two bytes whose highest bit is set. It stands where formats before 4 have a
 * non-negative number, so that bit tells whether the tag is present.
 */
public final class SlotTag {
  /** The slot of data that has no tag. */
  public static final int ABSENT = -1;

  private static final int MARKER = 0x8000;

  private SlotTag() {}

  public static int getSize(int slot) {
    return slot == ABSENT ? 0 : Short.BYTES;
  }

  public static ByteBuffer writeSlot(ByteBuffer target, int slot) {
    return slot == ABSENT ? target : target.putShort((short) (MARKER | slot));
  }

  public static int readSlot(ByteBuffer source) {
    return source.get(source.position()) < 0 ? source.getShort() & (MARKER - 1) : ABSENT;
  }
}
