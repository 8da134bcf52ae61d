package io.rejoindb.resp;

import java.util.Arrays;

/** Encodes a map of bulk strings in advance, which leaves the network thread a single copy. */
public final class EncodedMapBuilder {
  /** A type byte, ten digits and two line ends. */
  private static final int MAX_FRAMING_BYTES = 15;

  private byte[] elements;
  private int length;
  private int elementCount;

  /** {@code contentBytes} is an estimate of the total length of the keys and values. */
  public EncodedMapBuilder(int contentBytes) {
    elements = new byte[contentBytes + contentBytes / 4 + 4 * MAX_FRAMING_BYTES];
  }

  /** Appends the next key or value. */
  public void addBulk(byte[] source, int offset, int byteCount) {
    int maxLength = length + MAX_FRAMING_BYTES + byteCount;
    if (maxLength > elements.length) {
      elements = Arrays.copyOf(elements, 2 * maxLength);
    }
    elements[length++] = '$';
    addDigits(byteCount);
    addLineEnd();
    System.arraycopy(source, offset, elements, length, byteCount);
    length += byteCount;
    addLineEnd();
    elementCount++;
  }

  public Reply build() {
    if (elementCount % 2 != 0) {
      throw new IllegalStateException("a map has the odd element count " + elementCount);
    }
    return new Reply.EncodedMap(elementCount / 2, elements, length);
  }

  private void addDigits(int value) {
    if (value >= 10) {
      addDigits(value / 10);
    }
    elements[length++] = (byte) ('0' + value % 10);
  }

  private void addLineEnd() {
    elements[length++] = '\r';
    elements[length++] = '\n';
  }
}
