package io.rejoindb.records.handler;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.records.keyspace.KeyspaceReader;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A number with the precision of C's {@code long double} on x86-64, in which Valkey adds floats.
 * With a {@code double}, 0.1 + 0.2 would not print as 0.3.
 *
 * @param value exact, with at most 64 significant bits; null for an infinity
 */
public record ExtendedFloat(@Nullable BigDecimal value) {
  public static final String FLOAT_ERROR = "ERR value is not a valid float";
  public static final ExtendedFloat ZERO = new ExtendedFloat(BigDecimal.ZERO);

  private static final int SIGNIFICAND_BITS = 64;
  private static final int MAX_TEXT_LENGTH = 5 << 10;
  private static final int MAX_DECIMAL_EXPONENT = 4932;
  private static final int MAX_BINARY_EXPONENT = 16384;
  private static final int PRINTED_DECIMALS = 17;
  private static final Set<String> INFINITIES =
      Set.of("inf", "+inf", "-inf", "infinity", "+infinity", "-infinity");

  /** Parses a float, and throws {@code error} if {@code text} is none. */
  public static ExtendedFloat parse(KeyspaceReader keyspace, byte[] text, String error) {
    BigDecimal decimal = parseDecimal(keyspace, text);
    if (decimal != null) {
      ExtendedFloat result = round(decimal);
      if (!result.isInfinite()) {
        return result;
      }
    } else if (text.length < MAX_TEXT_LENGTH
        && INFINITIES.contains(new String(text, ISO_8859_1).toLowerCase(Locale.ROOT))) {
      return new ExtendedFloat(null);
    }
    throw new CommandException(error);
  }

  /** Returns the exact value of a decimal number within the range of this type, or null. */
  public static @Nullable BigDecimal parseDecimal(KeyspaceReader keyspace, byte[] text) {
    if (text.length >= MAX_TEXT_LENGTH) {
      return null;
    }
    try {
      countWork(keyspace, text.length);
      BigDecimal decimal = new BigDecimal(new String(text, ISO_8859_1));
      if (decimal.signum() == 0) {
        return BigDecimal.ZERO;
      }
      long exponent = (long) decimal.precision() - decimal.scale() - 1;
      if (Math.abs(exponent) > MAX_DECIMAL_EXPONENT) {
        return null;
      }
      countWork(keyspace, Math.abs(exponent));
      return decimal;
    } catch (NumberFormatException _) {
      return null;
    }
  }

  public boolean isInfinite() {
    return value == null;
  }

  /** Returns the sum as Valkey prints it, and throws if it is not finite. */
  public byte[] addAndFormat(ExtendedFloat increment) {
    BigDecimal sum =
        value == null || increment.value == null ? null : round(value.add(increment.value)).value;
    if (sum == null) {
      throw new CommandException("ERR increment would produce NaN or Infinity");
    }
    return sum.setScale(PRINTED_DECIMALS, RoundingMode.HALF_EVEN)
        .stripTrailingZeros()
        .toPlainString()
        .getBytes(ISO_8859_1);
  }

  /** Arithmetic on thousands of digits takes milliseconds, in proportion to their square. */
  private static void countWork(KeyspaceReader keyspace, long digitCount) {
    keyspace.countWork(digitCount * digitCount / 8);
  }

  private static ExtendedFloat round(BigDecimal exact) {
    if (exact.signum() == 0) {
      return ZERO;
    }
    // Shifting by an estimate of the binary exponent yields an integer, whose length corrects it.
    int estimate = exact.unscaledValue().bitLength() - (int) (exact.scale() * 3.321928094887362);
    int shift = SIGNIFICAND_BITS - estimate + 2;
    shift -= scaleByPowerOfTwo(exact, shift).toBigInteger().abs().bitLength() - SIGNIFICAND_BITS;
    BigDecimal significand = scaleByPowerOfTwo(exact, shift).setScale(0, RoundingMode.HALF_EVEN);
    boolean isOverflow = significand.toBigInteger().abs().bitLength() - shift > MAX_BINARY_EXPONENT;
    return new ExtendedFloat(isOverflow ? null : scaleByPowerOfTwo(significand, -shift));
  }

  private static BigDecimal scaleByPowerOfTwo(BigDecimal value, int exponent) {
    return exponent >= 0
        ? value.multiply(BigDecimal.TWO.pow(exponent))
        : value.multiply(new BigDecimal(BigInteger.valueOf(5).pow(-exponent), -exponent));
  }
}
