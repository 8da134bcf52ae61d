package io.rejoindb.records.rdb;

/** Builds a listpack, in which RDB keeps the entries of a stream. */
public final class ListpackWriter {
  private static final int UNKNOWN_COUNT = 0xffff;
  private static final int SIZE_GROUP_BITS = 7;

  private final RdbOutput elements = new RdbOutput();
  private int elementCount;

  public ListpackWriter addInteger(long value) {
    int startOffset = elements.getSize();
    if (value >>> 7 == 0) {
      elements.writeInteger(value, 1);
    } else {
      elements.writeInteger(PackedReader.LISTPACK_LONG_INTEGER, 1).writeInteger(value, Long.BYTES);
    }
    return finishElement(startOffset);
  }

  public ListpackWriter addString(byte[] string) {
    int startOffset = elements.getSize();
    if (string.length < 0x40) {
      elements.writeInteger(0x80 | string.length, 1);
    } else {
      elements
          .writeInteger(PackedReader.LISTPACK_LONG_STRING, 1)
          .writeInteger(string.length, Integer.BYTES);
    }
    elements.writeBytes(string);
    return finishElement(startOffset);
  }

  public byte[] toBytes() {
    return new RdbOutput()
        .writeInteger(PackedReader.LISTPACK_HEADER_BYTES + elements.getSize() + 1L, Integer.BYTES)
        .writeInteger(Math.min(elementCount, UNKNOWN_COUNT), Short.BYTES)
        .writeBytes(elements.toBytes())
        .writeInteger(PackedReader.END, 1)
        .toBytes();
  }

  /** Appends the element's size, by which a listpack is read backwards. */
  private ListpackWriter finishElement(int startOffset) {
    int size = elements.getSize() - startOffset;
    int groupCount =
        Math.ceilDiv(Integer.SIZE - Integer.numberOfLeadingZeros(size), SIZE_GROUP_BITS);
    for (int index = groupCount - 1; index >= 0; index--) {
      elements.writeInteger(
          (size >> (SIZE_GROUP_BITS * index) & 0x7f) | (index == groupCount - 1 ? 0 : 0x80), 1);
    }
    elementCount++;
    return this;
  }
}
