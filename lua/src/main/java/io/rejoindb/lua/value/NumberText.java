package io.rejoindb.lua.value;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Converts numbers from and to text, with the results of C's {@code strtod} and {@code printf}. */
public final class NumberText {
  /** The precision of {@code tostring}. */
  public static final int DEFAULT_PRECISION = 14;

  private static final int MAX_FAST_DIGIT_COUNT = 15;
  private static final int CONVERSION_WORK = 256;
  private static final Pattern NUMBER =
      Pattern.compile(
          "[+-]?+(?:(?<hex>0x(?:\\p{XDigit}++\\.?+\\p{XDigit}*+|\\.\\p{XDigit}++))(?<power>p[+-]?\\d++)?"
              + "|(?:\\d++\\.?+\\d*+|\\.\\d++)(?:e[+-]?\\d++)?"
              + "|(?<infinity>inf(?:inity)?)|(?<nan>nan))",
          Pattern.CASE_INSENSITIVE);

  private NumberText() {}

  /** A number at the start of a text, and the index after it. */
  public record Prefix(double value, int endIndex) {}

  /** Returns whether C's {@code isspace} accepts {@code character}. */
  public static boolean isSpace(int character) {
    return character == ' ' || (character >= '\t' && character <= '\r');
  }

  /** Returns the value of {@code text}, which may be enclosed in spaces, or null. */
  public static @Nullable Double parseNumber(String text, Meter meter) {
    meter.countWork(text.length());
    Prefix prefix = parsePrefix(text, skipSpaces(text, 0), meter);
    return prefix != null && skipSpaces(text, prefix.endIndex) == text.length()
        ? prefix.value
        : null;
  }

  public static int skipSpaces(String text, int startIndex) {
    int index = startIndex;
    while (index < text.length() && isSpace(text.charAt(index))) {
      index++;
    }
    return index;
  }

  /** Returns the longest number at {@code startIndex}, or null if there is none. */
  public static @Nullable Prefix parsePrefix(String text, int startIndex, Meter meter) {
    long integer = 0;
    int index = startIndex;
    while (index < text.length()
        && index - startIndex < MAX_FAST_DIGIT_COUNT
        && text.charAt(index) >= '0'
        && text.charAt(index) <= '9') {
      integer = 10 * integer + text.charAt(index++) - '0';
    }
    if (index > startIndex
        && (index == text.length() || "0123456789.eExX".indexOf(text.charAt(index)) < 0)) {
      return new Prefix((double) integer, index);
    }
    meter.countWork(CONVERSION_WORK);
    Matcher matcher = NUMBER.matcher(text).region(startIndex, text.length());
    if (!matcher.lookingAt()) {
      return null;
    }
    meter.countWork(CONVERSION_WORK / 8L * (matcher.end() - startIndex));
    double value;
    if (matcher.start("infinity") >= 0 || matcher.start("nan") >= 0) {
      value =
          Math.copySign(
              matcher.start("nan") >= 0 ? Double.NaN : Double.POSITIVE_INFINITY,
              text.charAt(startIndex) == '-' ? -1 : 1);
    } else {
      boolean needsPower = matcher.start("hex") >= 0 && matcher.start("power") < 0;
      value = Double.parseDouble(matcher.group() + (needsPower ? "p0" : ""));
    }
    return new Prefix(value, matcher.end());
  }

  /** Returns the result of {@code tostring}. */
  public static String formatNumber(double value, Meter meter) {
    return formatNumber(value, DEFAULT_PRECISION, meter);
  }

  /** Returns the result of {@code %.<precision>g}. */
  public static String formatNumber(double value, int precision, Meter meter) {
    meter.countString(precision);
    if (precision >= DEFAULT_PRECISION
        && Math.abs(value) < 1e14
        && value == (double) (long) value) {
      return (value == 0 && isNegative(value) ? "-" : "") + (long) value;
    }
    return (isNegative(value) ? "-" : "") + formatMagnitude(value, 'g', precision, false, meter);
  }

  /** A NaN has no sign, because processors differ in it. */
  public static boolean isNegative(double value) {
    return Double.compare(value, 0.0) < 0;
  }

  /**
   * Formats the absolute value.
   *
   * @param conversion {@code e}, {@code f} or {@code g}
   * @param isAlternate whether the flag {@code #} is set
   */
  public static String formatMagnitude(
      double value, char conversion, int precision, boolean isAlternate, Meter meter) {
    if (!Double.isFinite(value)) {
      return Double.isNaN(value) ? "nan" : "inf";
    }
    meter.countWork(CONVERSION_WORK + 8L * (precision + Math.abs(Math.getExponent(value))));
    BigDecimal exact = new BigDecimal(Math.abs(value));
    if (conversion == 'f') {
      return formatDigits(exact.setScale(precision, RoundingMode.HALF_EVEN), isAlternate);
    }
    int digitCount = conversion == 'e' ? precision + 1 : Math.max(precision, 1);
    BigDecimal rounded = exact.round(new MathContext(digitCount, RoundingMode.HALF_EVEN));
    int exponent = rounded.precision() - rounded.scale() - 1;
    boolean isPlain = conversion == 'g' && exponent >= -4 && exponent < digitCount;
    BigDecimal digits =
        isPlain
            ? rounded.setScale(digitCount - 1 - exponent)
            : rounded.scaleByPowerOfTen(-exponent).setScale(digitCount - 1);
    String text =
        formatDigits(
            conversion == 'g' && !isAlternate ? digits.stripTrailingZeros() : digits, isAlternate);
    return isPlain
        ? text
        : text
            + (exponent < 0 ? "e-" : "e+")
            + (Math.abs(exponent) < 10 ? "0" : "")
            + Math.abs(exponent);
  }

  private static String formatDigits(BigDecimal digits, boolean needsPoint) {
    return digits.toPlainString() + (needsPoint && digits.scale() <= 0 ? "." : "");
  }
}
