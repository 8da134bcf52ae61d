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
    if (text[start] < '0' || text[start] > '9') {
      return null;
    }
    try {
      return Long.parseLong(new String(text, ISO_8859_1));
    } catch (NumberFormatException _) {
      return null;
    }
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
