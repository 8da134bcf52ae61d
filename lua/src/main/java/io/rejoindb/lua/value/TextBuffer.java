package io.rejoindb.lua.value;

/** Builds a string, and counts its memory before it grows. */
public final class TextBuffer {
  private final StringBuilder builder = new StringBuilder();
  private final Meter meter;
  private long countedLength;

  public TextBuffer(Meter meter) {
    this.meter = meter;
  }

  /** Appends the lowest 8 bits of {@code character}. */
  public TextBuffer append(int character) {
    reserve(1);
    builder.append((char) (character & 0xff));
    return this;
  }

  public TextBuffer append(String text) {
    return append(text, 0, text.length());
  }

  public TextBuffer append(String text, int startIndex, int endIndex) {
    reserve(endIndex - startIndex);
    builder.append(text, startIndex, endIndex);
    return this;
  }

  public TextBuffer appendRepeated(char character, int count) {
    reserve(count);
    builder.repeat(character, count);
    return this;
  }

  /** Appends the lowest {@code byteCount} bytes of {@code value}, or as many zeros beyond 8. */
  public TextBuffer appendInteger(long value, int byteCount, boolean isBigEndian) {
    for (int index = 0; index < byteCount; index++) {
      int significance = isBigEndian ? byteCount - 1 - index : index;
      append(significance < Long.BYTES ? (int) (value >>> (Byte.SIZE * significance)) : 0);
    }
    return this;
  }

  /** The inverse of {@link #appendInteger}, without a sign. {@code text} must be long enough. */
  public static long readInteger(String text, int startIndex, int byteCount, boolean isBigEndian) {
    long value = 0;
    for (int index = 0; index < byteCount; index++) {
      value =
          value << Byte.SIZE
              | text.charAt(startIndex + (isBigEndian ? index : byteCount - 1 - index));
    }
    return value;
  }

  public int getLength() {
    return builder.length();
  }

  public String build() {
    meter.countString(builder.length());
    return builder.toString();
  }

  private void reserve(int addedLength) {
    meter.countWork(2);
    long length = (long) builder.length() + addedLength;
    if (length > countedLength) {
      long capacity = Math.max(length, 2 * countedLength + Meter.OBJECT_BYTES);
      meter.countAllocation(capacity - countedLength);
      countedLength = capacity;
      builder.ensureCapacity((int) capacity);
    }
  }
}
