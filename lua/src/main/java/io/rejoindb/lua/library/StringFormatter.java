package io.rejoindb.lua.library;

import io.rejoindb.lua.runtime.Call;
import io.rejoindb.lua.value.LuaError;
import io.rejoindb.lua.value.Meter;
import io.rejoindb.lua.value.NumberText;
import io.rejoindb.lua.value.TextBuffer;
import io.rejoindb.lua.value.Values;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** {@code string.format}. An instance is one conversion specification. */
record StringFormatter(String flags, int width, int precision, char conversion) {
  private static final int NO_PRECISION = -1;
  private static final int MAX_FLAG_COUNT = 5;
  private static final int SPECIFICATION_WORK = 64;
  private static final Pattern SPECIFICATION =
      Pattern.compile("([-+ #0]*+)(\\d{0,2})(?:\\.(\\d{0,2}))?(.?)", Pattern.DOTALL);

  static Object formatArguments(Call call) {
    String format = call.requireString(1);
    TextBuffer result = new TextBuffer(call.getMeter());
    Matcher matcher = SPECIFICATION.matcher(format);
    int position = 1;
    int index = 0;
    for (int percentIndex; (percentIndex = format.indexOf('%', index)) >= 0; ) {
      result.append(format, index, percentIndex);
      if (format.startsWith("%%", percentIndex)) {
        result.append('%');
        index = percentIndex + 2;
      } else {
        call.checkArgument(++position <= call.getCount(), position, "no value");
        var _ = matcher.region(percentIndex + 1, format.length()).lookingAt();
        index = matcher.end();
        call.getMeter().countWork((long) SPECIFICATION_WORK + index - percentIndex);
        parseSpecification(matcher).appendArgument(call, position, result);
      }
    }
    return result.append(format, index, format.length()).build();
  }

  private static StringFormatter parseSpecification(Matcher matcher) {
    if (matcher.end(1) - matcher.start(1) > MAX_FLAG_COUNT) {
      throw new LuaError("invalid format (repeated flags)");
    }
    char conversion = matcher.group(4).isEmpty() ? 0 : matcher.group(4).charAt(0);
    if (conversion >= '0' && conversion <= '9') {
      throw new LuaError("invalid format (width or precision too long)");
    }
    return new StringFormatter(
        matcher.group(1),
        Integer.parseInt("0" + matcher.group(2)),
        matcher.group(3) == null ? NO_PRECISION : Integer.parseInt("0" + matcher.group(3)),
        conversion);
  }

  private void appendArgument(Call call, int position, TextBuffer result) {
    switch (conversion) {
      case 'c' ->
          appendPadded(result, "", Character.toString(call.requireInt(position) & 0xff), false);
      case 'd', 'i', 'o', 'u', 'x', 'X' -> appendInteger(result, call.requireNumber(position));
      case 'e', 'E', 'f', 'g', 'G' ->
          appendFloat(result, call.requireNumber(position), call.getMeter());
      case 'q' -> appendQuoted(result, call.requireString(position));
      case 's' -> {
        String text = call.requireString(position);
        boolean isCut = precision != NO_PRECISION && precision < text.length();
        appendPadded(result, "", isCut ? text.substring(0, precision) : text, false);
      }
      default ->
          throw new LuaError(
              "invalid option '%" + (conversion == 0 ? "" : conversion) + "' to 'format'");
    }
  }

  private boolean hasFlag(char flag) {
    return flags.indexOf(flag) >= 0;
  }

  private String getSign(boolean isNegative) {
    return isNegative ? "-" : hasFlag('+') ? "+" : hasFlag(' ') ? " " : "";
  }

  private void appendInteger(TextBuffer result, double number) {
    boolean isSigned = conversion == 'd' || conversion == 'i';
    long value = isSigned ? Values.toLong(number) : Values.toUnsignedLong(number);
    int radix = isSigned || conversion == 'u' ? 10 : conversion == 'o' ? 8 : 16;
    String digits =
        value == 0 && precision == 0
            ? ""
            : Long.toUnsignedString(isSigned && value < 0 ? -value : value, radix);
    digits = "0".repeat(Math.max(0, precision - digits.length())) + digits;
    if (hasFlag('#') && radix == 8 && !digits.startsWith("0")) {
      digits = "0" + digits;
    }
    String prefix = hasFlag('#') && radix == 16 && value != 0 ? "0" + conversion : "";
    appendPadded(
        result,
        isSigned ? getSign(value < 0) : prefix,
        applyCase(digits),
        precision == NO_PRECISION);
  }

  private void appendFloat(TextBuffer result, double number, Meter meter) {
    String digits =
        NumberText.formatMagnitude(
            number,
            Character.toLowerCase(conversion),
            precision == NO_PRECISION ? 6 : precision,
            hasFlag('#'),
            meter);
    appendPadded(
        result, getSign(NumberText.isNegative(number)), applyCase(digits), Double.isFinite(number));
  }

  private String applyCase(String digits) {
    return Character.isUpperCase(conversion) ? digits.toUpperCase(Locale.ROOT) : digits;
  }

  private void appendPadded(TextBuffer result, String prefix, String text, boolean allowsZeros) {
    int paddingLength = Math.max(0, width - prefix.length() - text.length());
    if (hasFlag('-')) {
      result.append(prefix).append(text).appendRepeated(' ', paddingLength);
    } else if (hasFlag('0') && allowsZeros) {
      result.append(prefix).appendRepeated('0', paddingLength).append(text);
    } else {
      result.appendRepeated(' ', paddingLength).append(prefix).append(text);
    }
  }

  private static void appendQuoted(TextBuffer result, String text) {
    result.append('"');
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      switch (character) {
        case '"', '\\', '\n' -> result.append('\\').append(character);
        case '\r' -> result.append("\\r");
        case 0 -> result.append("\\000");
        default -> result.append(character);
      }
    }
    result.append('"');
  }
}
