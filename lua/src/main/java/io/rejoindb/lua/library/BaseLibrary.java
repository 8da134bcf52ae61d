package io.rejoindb.lua.library;

import static io.rejoindb.lua.runtime.Builtin.returnAll;
import static io.rejoindb.lua.value.Values.NIL;

import io.rejoindb.lua.compiler.Compiler;
import io.rejoindb.lua.runtime.Builtin;
import io.rejoindb.lua.runtime.Call;
import io.rejoindb.lua.runtime.Closure;
import io.rejoindb.lua.runtime.Interpreter;
import io.rejoindb.lua.value.LuaError;
import io.rejoindb.lua.value.LuaTable;
import io.rejoindb.lua.value.Meter;
import io.rejoindb.lua.value.NumberText;
import io.rejoindb.lua.value.TextBuffer;
import io.rejoindb.lua.value.Values;
import java.util.Arrays;
import java.util.HexFormat;

/** The global functions of Lua 5.1 that Valkey offers. */
final class BaseLibrary {
  /** The most values that one function returns, as in the reference implementation. */
  static final int MAX_RESULT_COUNT = 8000;

  private static final int MAX_CHUNK_NAME_LENGTH = 43;
  private static final Builtin NEXT = new Builtin(BaseLibrary::getNextPair);
  private static final Builtin NEXT_ITEM = new Builtin(BaseLibrary::getNextItem);

  private BaseLibrary() {}

  /** The numbers that {@code tostring} shows in place of addresses. */
  private record Addresses(LuaTable numbersByValue) {}

  static LibraryBuilder createBuilder() {
    return new LibraryBuilder()
        .addConstant("_VERSION", "Lua 5.1")
        .addConstant("next", NEXT)
        .addFunction("pairs", call -> returnAll(NEXT, call.requireTable(1), NIL))
        .addFunction("ipairs", call -> returnAll(NEXT_ITEM, call.requireTable(1), 0.0))
        .addFunction("type", call -> Values.getTypeName(call.requireAny(1)))
        .addFunction("tostring", BaseLibrary::convertToString)
        .addFunction("tonumber", BaseLibrary::convertToNumber)
        .addFunction("select", BaseLibrary::selectValues)
        .addFunction("unpack", BaseLibrary::unpackItems)
        .addFunction("assert", BaseLibrary::assertTrue)
        .addFunction("error", BaseLibrary::raiseError)
        .addFunction("pcall", BaseLibrary::callProtected)
        .addFunction("xpcall", BaseLibrary::callWithHandler)
        .addFunction("getmetatable", BaseLibrary::getMetatable)
        .addFunction("setmetatable", BaseLibrary::setMetatable)
        .addFunction("rawget", call -> call.requireTable(1).get(call.requireAny(2)))
        .addFunction(
            "rawset", call -> call.requireTable(1).put(call.requireAny(2), call.requireAny(3)))
        .addFunction(
            "rawequal",
            call -> Values.areRawEqual(call.requireAny(1), call.requireAny(2), call.getMeter()))
        .addFunction("loadstring", BaseLibrary::loadString)
        .addFunction("load", BaseLibrary::loadPieces)
        .addFunction("gcinfo", call -> Math.floor(getUsedKibibytes(call)))
        .addFunction(
            "collectgarbage",
            call -> call.getString(1, "").equals("count") ? getUsedKibibytes(call) : 0.0);
  }

  /** Returns {@code true} and the values of {@code outcome}, or {@code false} and its error. */
  static Object returnOutcome(Interpreter.Outcome outcome) {
    if (outcome.error() != null) {
      return returnAll(false, outcome.error());
    }
    Object[] results = new Object[1 + outcome.values().length];
    results[0] = true;
    System.arraycopy(outcome.values(), 0, results, 1, outcome.values().length);
    return results;
  }

  private static double getUsedKibibytes(Call call) {
    return (double) call.getInterpreter().getEstimatedBytes() / 1024;
  }

  private static Object getNextPair(Call call) {
    LuaTable table = call.requireTable(1);
    Object key = table.getNextKey(call.get(2));
    return key == NIL ? NIL : returnAll(key, table.get(key));
  }

  private static Object getNextItem(Call call) {
    int index = call.requireInt(2) + 1;
    Object value = call.requireTable(1).getItem(index);
    return value == NIL ? Builtin.NO_VALUES : returnAll((double) index, value);
  }

  private static Object convertToString(Call call) {
    Object value = call.requireAny(1);
    Interpreter interpreter = call.getInterpreter();
    Object handler = interpreter.getOperators().getMetamethod(value, "__tostring");
    if (handler != NIL) {
      return interpreter.callForValue(handler, value);
    }
    if (value == NIL || value == Values.NULL_USERDATA) {
      return value == NIL ? "nil" : "userdata: (nil)";
    }
    if (value instanceof Values.Reference reference) {
      call.getMeter().countString(Meter.OBJECT_BYTES);
      return reference.getTypeName() + ": 0x" + getAddress(interpreter, value);
    }
    return value instanceof Boolean ? value.toString() : call.requireString(1);
  }

  private static String getAddress(Interpreter interpreter, Object value) {
    LuaTable numbers =
        interpreter.getState(
                Addresses.class,
                () -> {
                  LuaTable table = new LuaTable(interpreter.getMeter());
                  interpreter.retainValue(table);
                  return new Addresses(table);
                })
            .numbersByValue;
    if (numbers.get(value) == NIL) {
      numbers.setItem(numbers.getLength() + 1, value);
      numbers.put(value, (double) numbers.getLength());
    }
    return HexFormat.of().toHexDigits(((Double) numbers.get(value)).intValue());
  }

  private static Object convertToNumber(Call call) {
    int radix = call.getInt(2, 10);
    if (radix == 10) {
      Double number = Values.toNumber(call.requireAny(1), call.getMeter());
      return number == null ? NIL : number;
    }
    String text = call.requireString(1);
    call.checkArgument(radix >= 2 && radix <= Character.MAX_RADIX, 2, "base out of range");
    call.getMeter().countWork(2L * text.length());
    return parseUnsigned(text, radix);
  }

  /** Follows C's {@code strtoul}, which negates modulo 2^64 and saturates. */
  private static Object parseUnsigned(String text, int radix) {
    int index = NumberText.skipSpaces(text, 0);
    boolean isNegative = text.startsWith("-", index);
    index += isNegative || text.startsWith("+", index) ? 1 : 0;
    index += radix == 16 && text.regionMatches(true, index, "0x", 0, 2) ? 2 : 0;
    int startIndex = index;
    while (index < text.length() && Character.digit(text.charAt(index), radix) >= 0) {
      index++;
    }
    if (index == startIndex || NumberText.skipSpaces(text, index) < text.length()) {
      return NIL;
    }
    try {
      long magnitude = Long.parseUnsignedLong(text, startIndex, index, radix);
      return Values.convertUnsigned(isNegative ? -magnitude : magnitude);
    } catch (NumberFormatException _) {
      return 0x1p64;
    }
  }

  private static Object selectValues(Call call) {
    if (call.get(1) instanceof String text && text.startsWith("#")) {
      return call.getCount() - 1.0;
    }
    int selector = call.requireInt(1);
    int index = selector < 0 ? call.getCount() + selector : Math.min(selector, call.getCount());
    call.checkArgument(index >= 1, 1, "index out of range");
    return call.getFrom(index + 1);
  }

  private static Object unpackItems(Call call) {
    LuaTable table = call.requireTable(1);
    int firstIndex = call.getInt(2, 1);
    long count = Math.max(0, (long) call.getInt(3, table.getLength()) - firstIndex + 1);
    if (count >= MAX_RESULT_COUNT) {
      throw new LuaError("too many results to unpack");
    }
    Object[] values = new Object[(int) count];
    Arrays.setAll(values, offset -> table.getItem(firstIndex + offset));
    return values;
  }

  private static Object assertTrue(Call call) {
    if (!Values.isTrue(call.requireAny(1))) {
      throw new LuaError(call.getString(2, "assertion failed!"));
    }
    return call.getFrom(1);
  }

  private static Object raiseError(Call call) {
    int level = call.getInt(2, 1);
    String message = level > 0 ? Values.toText(call.get(1), call.getMeter()) : null;
    throw LuaError.ofValue(
        message == null ? call.get(1) : call.getInterpreter().addPosition(message, level));
  }

  /** As in Valkey, a table with a message in {@code err} is caught as that message. */
  private static Object callProtected(Call call) {
    Interpreter.Outcome outcome =
        call.getInterpreter().callProtected(call.requireAny(1), call.getFrom(2));
    return outcome.error() instanceof LuaTable table && table.get("err") instanceof String message
        ? returnAll(false, message)
        : returnOutcome(outcome);
  }

  private static Object callWithHandler(Call call) {
    Object handler = call.requireAny(2);
    Interpreter.Outcome outcome = call.getInterpreter().callProtected(call.get(1));
    if (outcome.error() == null) {
      return returnOutcome(outcome);
    }
    Interpreter.Outcome handled = call.getInterpreter().callProtected(handler, outcome.error());
    if (handled.error() != null) {
      return returnAll(false, "error in error handling");
    }
    return returnAll(false, handled.values().length == 0 ? NIL : handled.values()[0]);
  }

  private static Object getMetatable(Call call) {
    LuaTable metatable = call.getInterpreter().getOperators().findMetatable(call.requireAny(1));
    if (metatable == null) {
      return NIL;
    }
    Object substitute = metatable.get("__metatable");
    return substitute == NIL ? metatable : substitute;
  }

  private static Object setMetatable(Call call) {
    LuaTable table = call.requireTable(1);
    call.checkArgument(
        call.getCount() > 1 && (call.get(2) == NIL || call.get(2) instanceof LuaTable),
        2,
        "nil or table expected");
    if (call.getInterpreter().getOperators().getMetamethod(table, "__metatable") != NIL) {
      throw new LuaError("cannot change a protected metatable");
    }
    table.setMetatable(call.get(2) instanceof LuaTable metatable ? metatable : null);
    return table;
  }

  private static Object loadString(Call call) {
    String source = call.requireString(1);
    return compileChunk(call, source, call.getString(2, source));
  }

  private static Object loadPieces(Call call) {
    Object reader = call.requireFunction(1);
    TextBuffer source = new TextBuffer(call.getMeter());
    while (call.getInterpreter().callForValue(reader) instanceof String piece && !piece.isEmpty()) {
      source.append(piece);
    }
    return compileChunk(call, source.build(), call.getString(2, "=(load)"));
  }

  private static Object compileChunk(Call call, String source, String name) {
    try {
      return new Closure(Compiler.compileChunk(source, formatChunkName(name), call.getMeter()));
    } catch (LuaError error) {
      return returnAll(NIL, error.getValue());
    }
  }

  private static String formatChunkName(String name) {
    String start = name.substring(0, Math.min(name.length(), MAX_CHUNK_NAME_LENGTH));
    if (name.startsWith("=") || name.startsWith("@")) {
      return start.substring(1);
    }
    String line = start.lines().findFirst().orElse("");
    return "[string \"" + line + (line.length() < name.length() ? "..." : "") + "\"]";
  }
}
