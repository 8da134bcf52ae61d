package io.rejoindb.records.type.list;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * The positions of the elements of a list: ASCII strings in bytewise order, with room for another
 * between any two.
 *
 * <p>A position is a sequence of integers. A push takes one integer beyond the first or the last.
 * An insertion takes the mean of two, and appends an integer once they are adjacent, so that
 * repeated insertions next to one element again count up or down.
 *
 * <p>An integer is a letter that gives its sign and its number of digits, and then the fewest
 * hexadecimal digits of its two's complement: ... {@code Yef Z0} ... {@code Zf a0} ... {@code af
 * b10} ...
 */
public final class ListPosition {
  /** Takes over 1,000 insertions, each between the previous two. */
  static final int MAX_BYTES = 512;

  private static final int MAX_DIGIT_COUNT = 15;
  private static final int DIGIT_BITS = 4;

  /** Leaves room for four insertions between two pushed elements. */
  private static final long STEP = 16;

  private ListPosition() {}

  static boolean isValid(byte[] position) {
    try {
      return position.length > 0
          && Arrays.equals(position, encodeIntegers(decodeIntegers(position)));
    } catch (IllegalArgumentException | IndexOutOfBoundsException _) {
      return false;
    }
  }

  /**
   * Returns a position between two, each of which is null at an end of the list. The result is null
   * if it would be too long, and the list must be renumbered.
   */
  public static byte @Nullable [] findBetween(byte @Nullable [] previous, byte @Nullable [] next) {
    if (previous == null || next == null) {
      long outermost =
          previous != null
              ? decodeIntegers(previous)[0] + STEP
              : next != null ? decodeIntegers(next)[0] - STEP : 0;
      return encodeIntegers(outermost);
    }
    long[] low = decodeIntegers(previous);
    long[] high = decodeIntegers(next);
    int index = Arrays.mismatch(low, high);
    if (index == low.length) {
      return encodeExtension(low, index, high[index] - STEP);
    }
    if (high[index] - low[index] > 1) {
      return encodeExtension(low, index, (low[index] + high[index]) >> 1);
    }
    return encodeExtension(low, index + 1, index + 1 < low.length ? low[index + 1] + STEP : 0);
  }

  private static byte @Nullable [] encodeExtension(long[] prefix, int prefixLength, long last) {
    long[] integers = Arrays.copyOf(prefix, prefixLength + 1);
    integers[prefixLength] = last;
    return encodeIntegers(integers);
  }

  private static byte @Nullable [] encodeIntegers(long... integers) {
    StringBuilder text = new StringBuilder();
    for (long integer : integers) {
      int bitCount = Long.SIZE - Long.numberOfLeadingZeros(integer < 0 ? ~integer : integer);
      int digitCount = Math.max(1, Math.ceilDiv(bitCount, DIGIT_BITS));
      if (digitCount > MAX_DIGIT_COUNT) {
        return null;
      }
      text.append((char) (integer < 0 ? 'Z' - (digitCount - 1) : 'a' + (digitCount - 1)));
      text.append(HexFormat.of().toHexDigits(integer, digitCount));
    }
    return text.length() > MAX_BYTES ? null : text.toString().getBytes(US_ASCII);
  }

  private static long[] decodeIntegers(byte[] position) {
    String text = new String(position, US_ASCII);
    long[] integers = new long[Math.ceilDiv(position.length, 2)];
    int integerCount = 0;
    for (int index = 0; index < text.length(); ) {
      char letter = text.charAt(index++);
      int digitCount = 1 + (letter < 'a' ? 'Z' - letter : letter - 'a');
      long digits = HexFormat.fromHexDigitsToLong(text, index, index + digitCount);
      integers[integerCount++] = letter < 'a' ? digits - (1L << (DIGIT_BITS * digitCount)) : digits;
      index += digitCount;
    }
    return Arrays.copyOf(integers, integerCount);
  }
}
