package io.rejoindb.lua.library;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.rejoindb.lua.runtime.Call;
import io.rejoindb.lua.value.LuaError;
import io.rejoindb.lua.value.LuaTable;
import io.rejoindb.lua.value.Meter;
import io.rejoindb.lua.value.TextBuffer;
import java.util.Arrays;

/** The table {@code string}. */
final class StringLibrary {
  private StringLibrary() {}

  static LuaTable createTable() {
    return new LibraryBuilder()
        .addFunction("len", call -> (double) call.requireString(1).length())
        .addFunction("sub", StringLibrary::getSubstring)
        .addFunction("byte", StringLibrary::getBytes)
        .addFunction("char", StringLibrary::joinBytes)
        .addFunction("rep", StringLibrary::repeatString)
        .addFunction("reverse", StringLibrary::reverseString)
        .addFunction("lower", call -> changeCase(call, 'A'))
        .addFunction("upper", call -> changeCase(call, 'a'))
        .addFunction("format", StringFormatter::formatArguments)
        .addFunction("find", call -> PatternFunctions.findMatch(call, true))
        .addFunction("match", call -> PatternFunctions.findMatch(call, false))
        .addFunction("gmatch", PatternFunctions::iterateMatches)
        .addFunction("gfind", PatternFunctions::iterateMatches)
        .addFunction("gsub", PatternFunctions::replaceMatches)
        .build();
  }

  /** Returns {@code position}, which counts from the end if negative, as one from the start. */
  static int resolvePosition(int position, String text) {
    return position >= 0 ? position : Math.max(0, text.length() + position + 1);
  }

  static String copyRange(String text, int startIndex, int endIndex, Meter meter) {
    meter.countString(endIndex - startIndex);
    return text.substring(startIndex, endIndex);
  }

  private static Object getSubstring(Call call) {
    String text = call.requireString(1);
    int first = Math.max(resolvePosition(call.requireInt(2), text), 1);
    int last = Math.min(resolvePosition(call.getInt(3, -1), text), text.length());
    return first > last ? "" : copyRange(text, first - 1, last, call.getMeter());
  }

  private static Object getBytes(Call call) {
    String text = call.requireString(1);
    int position = resolvePosition(call.getInt(2, 1), text);
    int first = Math.max(position, 1);
    int last = Math.min(resolvePosition(call.getInt(3, position), text), text.length());
    if (last - first >= BaseLibrary.MAX_RESULT_COUNT) {
      throw new LuaError("stack overflow (string slice too long)");
    }
    Object[] values = new Object[Math.max(0, last - first + 1)];
    Arrays.setAll(values, offset -> (double) text.charAt(first - 1 + offset));
    return values;
  }

  private static Object joinBytes(Call call) {
    TextBuffer result = new TextBuffer(call.getMeter());
    for (int position = 1; position <= call.getCount(); position++) {
      int value = call.requireInt(position);
      call.checkArgument(value >= 0 && value <= 0xff, position, "invalid value");
      result.append(value);
    }
    return result.build();
  }

  private static Object repeatString(Call call) {
    String text = call.requireString(1);
    int count = Math.max(call.requireInt(2), 0);
    call.getMeter().countString((long) text.length() * count);
    return text.repeat(count);
  }

  private static Object reverseString(Call call) {
    String text = call.requireString(1);
    call.getMeter().countString(2L * text.length());
    return new StringBuilder(text).reverse().toString();
  }

  /** Changes the case of the 26 letters from {@code firstLetter} on. */
  private static Object changeCase(Call call, char firstLetter) {
    String text = call.requireString(1);
    call.getMeter().countString(2L * text.length());
    byte[] bytes = text.getBytes(ISO_8859_1);
    for (int index = 0; index < bytes.length; index++) {
      if (bytes[index] >= firstLetter && bytes[index] < firstLetter + 26) {
        bytes[index] = (byte) (bytes[index] ^ ('a' - 'A'));
      }
    }
    return new String(bytes, ISO_8859_1);
  }
}
