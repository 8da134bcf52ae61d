package io.rejoindb.resp;

import java.math.BigDecimal;
import java.util.regex.Pattern;

/** Converts doubles to and from text, as Valkey does for the scores of sorted sets. */
public final class Doubles {

  private static final double MAX_PLAIN_INTEGER = 0x1p62;
  private static final Pattern DECIMAL =
      Pattern.compile("[+-]?(\\d++\\.?+\\d*+|\\.\\d++)([eE][+-]?\\d++)?");
  private static final Pattern INFINITY =
      Pattern.compile("[+-]?inf(inity)?", Pattern.CASE_INSENSITIVE);
  private static final Pattern NONZERO = Pattern.compile("[+-]?[0.]*+[1-9].*");

  private Doubles() {}

  /** Returns the shortest text that parses to {@code value}, which must not be NaN. */
  public static String formatDouble(double value) {
    String sign = Math.copySign(1.0, value) < 0 ? "-" : "";
    double magnitude = Math.abs(value);
    if (Double.isInfinite(magnitude)) {
      return sign + "inf";
    }
    if (magnitude <= MAX_PLAIN_INTEGER && magnitude == Math.rint(magnitude)) {
      return sign + (long) magnitude;
    }
    BigDecimal decimal = BigDecimal.valueOf(magnitude).stripTrailingZeros();
    int exponent = decimal.precision() - decimal.scale() - 1;
    boolean isPlain =
        decimal.scale() <= 0
            ? decimal.scale() >= -7
            : decimal.scale() < 7 || Math.abs(exponent) < 4;
    if (isPlain) {
      return sign + decimal.toPlainString();
    }
    return sign
        + decimal.movePointLeft(exponent).toPlainString()
        + (exponent < 0 ? "e" : "e+")
        + exponent;
  }

  /**
   * Returns the value of a decimal number or of an infinity. The result is NaN for any other text,
   * and for a number that is too large or too small for a double.
   */
  public static double parseDouble(String text) {
    if (!DECIMAL.matcher(text).matches()) {
      if (!INFINITY.matcher(text).matches()) {
        return Double.NaN;
      }
      return text.startsWith("-") ? Double.NEGATIVE_INFINITY : Double.POSITIVE_INFINITY;
    }
    double value = Double.parseDouble(text);
    boolean isOutOfRange =
        Double.isInfinite(value) || (value == 0 && NONZERO.matcher(text).matches());
    return isOutOfRange ? Double.NaN : value;
  }
}
