package io.rejoindb.lua.value;

import org.jspecify.annotations.Nullable;

/**
 * Conversions of Lua values. A value is {@link #NIL}, a {@link Boolean}, a {@link Double}, a {@link
 * String} with one character for each byte (ISO 8859-1), or a {@link Reference}. It is never null.
 */
public final class Values {
  public static final Constant NIL = Constant.NIL;

  /** The value of {@code cjson.null}. */
  public static final Constant NULL_USERDATA = Constant.NULL_USERDATA;

  private Values() {}

  /** A value that is compared by identity. */
  public interface Reference {
    /** Returns the result of Lua's {@code type}. */
    String getTypeName();
  }

  /** The values whose type has no other. */
  public enum Constant implements Reference {
    NIL,
    NULL_USERDATA;

    @Override
    public String getTypeName() {
      return this == NIL ? "nil" : "userdata";
    }
  }

  public static boolean isTrue(Object value) {
    return value != NIL && !(value instanceof Boolean flag && !flag);
  }

  public static String getTypeName(Object value) {
    return switch (value) {
      case Double _ -> "number";
      case String _ -> "string";
      case Boolean _ -> "boolean";
      default -> ((Reference) value).getTypeName();
    };
  }

  /** Returns a number, or the value of a numeric string, or else null. */
  public static @Nullable Double toNumber(Object value, Meter meter) {
    if (value instanceof String text) {
      return NumberText.parseNumber(text, meter);
    }
    return value instanceof Double number ? number : null;
  }

  /** Returns a string, or the text of a number, or else null. */
  public static @Nullable String toText(Object value, Meter meter) {
    if (value instanceof Double number) {
      return NumberText.formatNumber(number, meter);
    }
    return value instanceof String text ? text : null;
  }

  /** Truncates {@code number} as C does on x86-64, where an overflow gives the lowest value. */
  public static long toLong(double number) {
    return number < 0x1p63 ? (long) number : Long.MIN_VALUE;
  }

  /** Like {@link #toLong}, with the numbers from 2^63 to 2^64 in the negative range. */
  public static long toUnsignedLong(double number) {
    return number < 0x1p63 ? (long) number : toLong(number - 0x1p63) ^ Long.MIN_VALUE;
  }

  /** Returns the nearest number to {@code bits} as an unsigned integer. */
  public static double convertUnsigned(long bits) {
    return bits >= 0 ? (double) bits : 2 * (double) (bits >>> 1 | (bits & 1));
  }

  /** Compares without metamethods. */
  public static boolean areRawEqual(Object first, Object second, Meter meter) {
    if (first instanceof Double number) {
      return second instanceof Double other && number.doubleValue() == other.doubleValue();
    }
    if (first instanceof String text) {
      meter.countScan(text.length());
    }
    return first.equals(second);
  }
}
