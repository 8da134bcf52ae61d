package io.rejoindb.lua.library;

import static io.rejoindb.lua.library.PatternMatcher.NO_MATCH;
import static io.rejoindb.lua.value.Values.NIL;
import static java.util.Objects.requireNonNull;

import io.rejoindb.lua.runtime.Builtin;
import io.rejoindb.lua.runtime.Call;
import io.rejoindb.lua.runtime.Interpreter;
import io.rejoindb.lua.runtime.Operators;
import io.rejoindb.lua.value.LuaError;
import io.rejoindb.lua.value.LuaTable;
import io.rejoindb.lua.value.Meter;
import io.rejoindb.lua.value.TextBuffer;
import io.rejoindb.lua.value.Values;

/** {@code string.find}, {@code match}, {@code gmatch} and {@code gsub}. */
final class PatternFunctions {
  private static final String SPECIAL_CHARACTERS = "^$*+?.([%-";

  private PatternFunctions() {}

  /** With {@code returnsPositions} it is {@code find}, and otherwise {@code match}. */
  static Object findMatch(Call call, boolean returnsPositions) {
    String text = call.requireString(1);
    String pattern = call.requireString(2);
    int index =
        Math.clamp(StringLibrary.resolvePosition(call.getInt(3, 1), text) - 1L, 0, text.length());
    if (returnsPositions && (Values.isTrue(call.get(4)) || isPlain(pattern, call.getMeter()))) {
      return findPlainText(text, pattern, index, call.getMeter());
    }
    PatternMatcher matcher = new PatternMatcher(text, pattern, call.getMeter());
    boolean isAnchored = pattern.startsWith("^");
    int endIndex;
    while ((endIndex = matcher.matchAt(index, isAnchored ? 1 : 0)) == NO_MATCH) {
      if (isAnchored || index++ == text.length()) {
        return NIL;
      }
    }
    if (!returnsPositions) {
      return matcher.getCaptures();
    }
    Object[] results = new Object[2 + matcher.getCaptureCount()];
    results[0] = index + 1.0;
    results[1] = (double) endIndex;
    for (int captureIndex = 0; captureIndex < matcher.getCaptureCount(); captureIndex++) {
      results[2 + captureIndex] = matcher.getCapture(captureIndex);
    }
    return results;
  }

  private static boolean isPlain(String pattern, Meter meter) {
    meter.countWork(2L * pattern.length());
    return pattern.chars().allMatch(character -> SPECIAL_CHARACTERS.indexOf(character) < 0);
  }

  /** {@link String#indexOf(String)} can take the product of the lengths, and cannot be stopped. */
  private static Object findPlainText(String text, String part, int startIndex, Meter meter) {
    for (int index = startIndex; index <= text.length() - part.length(); index++) {
      boolean isCandidate = part.isEmpty() || text.charAt(index) == part.charAt(0);
      meter.countWork(isCandidate ? 2L + part.length() : 1);
      if (isCandidate && text.startsWith(part, index)) {
        return Builtin.returnAll(index + 1.0, (double) index + part.length());
      }
    }
    return NIL;
  }

  static Object iterateMatches(Call creation) {
    String text = creation.requireString(1);
    String pattern = creation.requireString(2);
    creation.getMeter().countAllocation(4 * Meter.OBJECT_BYTES);
    int[] nextIndex = {0};
    return new Builtin(
        call -> {
          PatternMatcher matcher = new PatternMatcher(text, pattern, call.getMeter());
          for (int index = nextIndex[0]; index <= text.length(); index++) {
            int endIndex = matcher.matchAt(index, 0);
            if (endIndex != NO_MATCH) {
              nextIndex[0] = Math.max(endIndex, index + 1);
              return matcher.getCaptures();
            }
          }
          return Builtin.NO_VALUES;
        },
        text,
        pattern);
  }

  static Object replaceMatches(Call call) {
    String text = call.requireString(1);
    String pattern = call.requireString(2);
    int maxCount = call.getInt(4, Integer.MAX_VALUE);
    String template = Values.toText(call.get(3), call.getMeter());
    call.checkArgument(
        template != null || call.get(3) instanceof LuaTable || Operators.isFunction(call.get(3)),
        3,
        "string/function/table expected");
    PatternMatcher matcher = new PatternMatcher(text, pattern, call.getMeter());
    TextBuffer result = new TextBuffer(call.getMeter());
    boolean isAnchored = pattern.startsWith("^");
    int count = 0;
    int copiedIndex = 0;
    for (int index = 0; count < maxCount && index <= (isAnchored ? 0 : text.length()); ) {
      int endIndex = matcher.matchAt(index, isAnchored ? 1 : 0);
      if (endIndex != NO_MATCH) {
        count++;
        result.append(text, copiedIndex, index);
        copiedIndex = endIndex;
        if (template != null) {
          appendTemplate(result, template, matcher, call.getMeter());
        } else {
          result.append(computeReplacement(call, matcher));
        }
      }
      index = Math.max(endIndex, index + 1);
    }
    return Builtin.returnAll(
        result.append(text, copiedIndex, text.length()).build(), (double) count);
  }

  private static void appendTemplate(
      TextBuffer result, String template, PatternMatcher matcher, Meter meter) {
    for (int index = 0; index < template.length(); index++) {
      char character = template.charAt(index);
      if (character != '%') {
        result.append(character);
        continue;
      }
      char escaped = ++index < template.length() ? template.charAt(index) : 0;
      if (escaped == '0') {
        result.append(matcher.getMatch());
      } else if (escaped >= '1' && escaped <= '9') {
        result.append(requireNonNull(Values.toText(matcher.getCapture(escaped - '1'), meter)));
      } else {
        result.append(escaped);
      }
    }
  }

  private static String computeReplacement(Call call, PatternMatcher matcher) {
    Interpreter interpreter = call.getInterpreter();
    Object value =
        call.get(3) instanceof LuaTable table
            ? interpreter.getOperators().getIndex(table, matcher.getCapture(0))
            : interpreter.callForValue(call.get(3), matcher.getCaptures());
    String text = Values.isTrue(value) ? Values.toText(value, call.getMeter()) : matcher.getMatch();
    if (text == null) {
      throw new LuaError("invalid replacement value (a " + Values.getTypeName(value) + ")");
    }
    return text;
  }
}
