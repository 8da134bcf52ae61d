package io.rejoindb.lua.library;

import static io.rejoindb.lua.value.Values.NIL;

import io.rejoindb.lua.runtime.Call;
import io.rejoindb.lua.value.LuaError;
import io.rejoindb.lua.value.LuaTable;
import io.rejoindb.lua.value.Meter;
import io.rejoindb.lua.value.NumberText;
import io.rejoindb.lua.value.TextBuffer;
import io.rejoindb.lua.value.Values;
import java.util.HexFormat;

/** {@code cjson.encode}. */
record JsonEncoder(JsonOptions options, TextBuffer output, Meter meter) {
  /** The characters with a short escape, and the letters of those. */
  static final String ESCAPED_CHARACTERS = "\"\\/\b\f\n\r\t";

  static final String ESCAPE_LETTERS = "\"\\/bfnrt";

  static Object encodeArgument(Call call, JsonOptions options) {
    call.checkArgument(call.getCount() == 1, 1, "expected 1 argument");
    TextBuffer output = new TextBuffer(call.getMeter());
    new JsonEncoder(options, output, call.getMeter()).appendValue(call.get(1), 1);
    return output.build();
  }

  private void appendValue(Object value, int depth) {
    if (value instanceof LuaTable table) {
      if (depth > options.maxEncodedDepth) {
        throw new LuaError("Cannot serialise, excessive nesting (" + depth + ")");
      }
      meter.checkNesting(depth);
      int length = findArrayLength(table);
      output.append(length > 0 ? '[' : '{');
      for (int index = 1; index <= length; index++) {
        output.append(index > 1 ? "," : "");
        appendValue(table.getItem(index), depth + 1);
      }
      Object key = length > 0 ? NIL : table.getNextKey(NIL);
      while (key != NIL) {
        appendKey(key);
        appendValue(table.get(key), depth + 1);
        key = table.getNextKey(key);
        output.append(key != NIL ? "," : "");
      }
      output.append(length > 0 ? ']' : '}');
    } else {
      appendScalar(value);
    }
  }

  /** Returns 0 for an object. */
  private int findArrayLength(LuaTable table) {
    TableShape shape = TableShape.of(table);
    boolean isSparse =
        options.sparseRatio > 0
            && shape.maxIndex() > (double) shape.keyCount() * options.sparseRatio
            && shape.maxIndex() > options.safeArrayLength;
    if (isSparse && !options.convertsSparseArrays) {
      throw createError(table, "excessively sparse array");
    }
    return isSparse ? 0 : (int) Math.max(shape.maxIndex(), 0);
  }

  private void appendKey(Object key) {
    switch (key) {
      case String text -> appendString(text);
      case Double number -> appendString(formatNumber(number));
      default -> throw createError(key, "table key must be a number or string");
    }
    output.append(':');
  }

  private void appendScalar(Object value) {
    switch (value) {
      case String text -> appendString(text);
      case Double number -> output.append(formatNumber(number));
      case Boolean flag -> output.append(flag.toString());
      default -> {
        if (value != NIL && value != Values.NULL_USERDATA) {
          throw createError(value, "type not supported");
        }
        output.append("null");
      }
    }
  }

  private String formatNumber(double number) {
    if (!Double.isFinite(number) && !options.encodesInvalidNumbers) {
      throw createError(number, "must not be NaN or Inf");
    }
    return !Double.isFinite(number) && options.encodesInvalidNumbersAsNull
        ? "null"
        : NumberText.formatNumber(number, options.numberPrecision, meter);
  }

  private void appendString(String text) {
    meter.countWork(text.length());
    output.append('"');
    int copiedIndex = 0;
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (character < ' '
          || character == 0x7f
          || character == '"'
          || character == '\\'
          || character == '/') {
        output.append(text, copiedIndex, index).append('\\');
        copiedIndex = index + 1;
        int escapeIndex = ESCAPED_CHARACTERS.indexOf(character);
        if (escapeIndex >= 0) {
          output.append(ESCAPE_LETTERS.charAt(escapeIndex));
        } else {
          output.append('u').append(HexFormat.of().toHexDigits(character));
        }
      }
    }
    output.append(text, copiedIndex, text.length()).append('"');
  }

  private static LuaError createError(Object value, String reason) {
    return new LuaError("Cannot serialise " + Values.getTypeName(value) + ": " + reason);
  }
}
