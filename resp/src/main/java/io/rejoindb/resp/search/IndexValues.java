package io.rejoindb.resp.search;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.rejoindb.resp.Doubles;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * Encodes tags and numbers so that their unsigned bytes have the order of the values, and none is a
 * prefix of another. The encodings are part of the disk format.
 */
public final class IndexValues {
  public static final Comparator<byte[]> ORDER = Arrays::compareUnsigned;

  private static final int TAG_TERMINATOR = 0;
  private static final int TAG_ESCAPE = 1;
  private static final int MAX_NUMBER_BYTES = 128;

  private IndexValues() {}

  /** Returns the number in {@code text}, or NaN. */
  static double parseNumber(byte[] text) {
    return text.length > MAX_NUMBER_BYTES
        ? Double.NaN
        : Doubles.parseDouble(new String(text, ISO_8859_1).strip());
  }

  /** Encodes the double that is {@code offset} representable values above {@code value}. */
  static byte[] encodeNumber(double value, int offset) {
    // The addition turns -0.0 into 0.0.
    long bits = Double.doubleToLongBits(value + 0.0);
    long orderedBits = bits < 0 ? ~bits : bits ^ Long.MIN_VALUE;
    return ByteBuffer.allocate(Long.BYTES).putLong(orderedBits + offset).array();
  }

  /** Encodes a range of {@code text} without its outer white space, or returns null if empty. */
  static byte @Nullable [] encodeTag(byte[] text, int start, int end, boolean isCaseSensitive) {
    while (start < end && isSpace(text[start])) {
      start++;
    }
    while (start < end && isSpace(text[end - 1])) {
      end--;
    }
    if (start == end) {
      return null;
    }
    byte[] tag = Arrays.copyOfRange(text, start, end);
    return escapeTag(isCaseSensitive ? tag : convertToLowerCase(tag));
  }

  /** Returns the lowest bytes above all that start with the encoded {@code tag}. */
  static byte[] createTagLimit(byte[] tag) {
    byte[] limit = tag.clone();
    limit[limit.length - 1]++;
    return limit;
  }

  static boolean isSpace(int character) {
    return character == ' ' || (character >= '\t' && character <= '\r');
  }

  /** Maps each code point of UTF-8 text, and in any other bytes only the ASCII letters. */
  private static byte[] convertToLowerCase(byte[] tag) {
    boolean isAscii = true;
    for (int index = 0; index < tag.length; index++) {
      isAscii &= tag[index] >= 0;
      if (tag[index] >= 'A' && tag[index] <= 'Z') {
        tag[index] = (byte) (tag[index] + ('a' - 'A'));
      }
    }
    if (isAscii) {
      return tag;
    }
    String text = new String(tag, UTF_8);
    if (!Arrays.equals(text.getBytes(UTF_8), tag)) {
      return tag;
    }
    StringBuilder lowerCase = new StringBuilder(text.length());
    text.codePoints().map(Character::toLowerCase).forEach(lowerCase::appendCodePoint);
    return lowerCase.toString().getBytes(UTF_8);
  }

  private static byte[] escapeTag(byte[] tag) {
    int escapeCount = 0;
    for (byte value : tag) {
      escapeCount += value == TAG_TERMINATOR || value == TAG_ESCAPE ? 1 : 0;
    }
    ByteBuffer encoded = ByteBuffer.allocate(tag.length + escapeCount + 1);
    for (byte value : tag) {
      if (value == TAG_TERMINATOR || value == TAG_ESCAPE) {
        encoded.put((byte) TAG_ESCAPE).put((byte) (value + 1));
      } else {
        encoded.put(value);
      }
    }
    return encoded.put((byte) TAG_TERMINATOR).array();
  }
}
