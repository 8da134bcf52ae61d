package io.rejoindb.commands.syntax;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import org.jspecify.annotations.Nullable;

/** Parses, adds and formats 64-bit integers by Valkey's rules. */
public final class Numbers {
  private static final int MAX_LENGTH = 20;

  private Numbers() {}

  /** Returns the value of a canonical decimal integer (no plus sign or padding), else null. */
  public static @Nullable Long parseLong(byte[] text) {
    int start = text.length > 1 && text[0] == '-' ? 1 : 0;
    if (text.length == 0 || text.length > MAX_LENGTH || (text[start] == '0' && text.length > 1)) {
      return null;
    }
    long negated = 0; // Long.MIN_VALUE has no positive counterpart.
    for (int index = start; index < text.length; index++) {
      int digit = text[index] - '0';
      if (digit < 0 || digit > 9 || negated < (Long.MIN_VALUE + digit) / 10) {
        return null;
      }
      negated = 10 * negated - digit;
    }
    if (start == 0 && negated == Long.MIN_VALUE) {
      return null;
    }
    return start == 0 ? -negated : negated;
  }

  public static long requireLong(byte[] text) {
    return requireLong(text, "ERR value is not an integer or out of range");
  }

  public static long requireLong(byte[] text, String error) {
    Long value = parseLong(text);
    if (value == null) {
      throw new CommandException(error);
    }
    return value;
  }

  public static long addExactly(long value, long increment) {
    try {
      return Math.addExact(value, increment);
    } catch (ArithmeticException _) {
      throw new CommandException("ERR increment or decrement would overflow");
    }
  }

  public static byte[] formatLong(long value) {
    return Long.toString(value).getBytes(ISO_8859_1);
  }
}
