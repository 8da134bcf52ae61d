package io.rejoindb.lua.library;

import static io.rejoindb.lua.value.Values.NIL;

import io.rejoindb.lua.runtime.Builtin;
import io.rejoindb.lua.runtime.Call;
import io.rejoindb.lua.value.LuaTable;
import io.rejoindb.lua.value.Meter;
import io.rejoindb.lua.value.NumberText;
import io.rejoindb.lua.value.Values;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;

/** The table {@code cjson}. */
final class JsonLibrary {
  /** Roughly the heap of the functions of one table. */
  private static final int TABLE_BYTES = 2 << 10;

  private JsonLibrary() {}

  static LuaTable createTable() {
    return createTable(
            call -> call.getInterpreter().getState(JsonOptions.class, JsonOptions::new),
            Meter.UNLIMITED)
        .freeze();
  }

  private static LuaTable createTable(Function<Call, JsonOptions> optionsFinder, Meter meter) {
    meter.countAllocation(TABLE_BYTES);
    LuaTable table = new LuaTable(meter).put("null", Values.NULL_USERDATA);
    BiConsumer<String, BiFunction<Call, JsonOptions, Object>> adder =
        (name, body) ->
            table.put(name, new Builtin(call -> body.apply(call, optionsFinder.apply(call))));
    adder.accept("encode", JsonEncoder::encodeArgument);
    adder.accept("decode", JsonDecoder::decodeArgument);
    adder.accept("encode_sparse_array", JsonLibrary::setSparseArrays);
    adder.accept("encode_invalid_numbers", JsonLibrary::setInvalidNumbers);
    adder.accept(
        "encode_max_depth",
        (call, options) -> {
          options.maxEncodedDepth =
              readCount(call, 1, options.maxEncodedDepth, 1, Integer.MAX_VALUE);
          return (double) options.maxEncodedDepth;
        });
    adder.accept(
        "decode_max_depth",
        (call, options) -> {
          options.maxDecodedDepth =
              readCount(call, 1, options.maxDecodedDepth, 1, Integer.MAX_VALUE);
          return (double) options.maxDecodedDepth;
        });
    adder.accept(
        "encode_number_precision",
        (call, options) -> {
          options.numberPrecision =
              readCount(call, 1, options.numberPrecision, 1, NumberText.DEFAULT_PRECISION);
          return (double) options.numberPrecision;
        });
    adder.accept(
        "decode_invalid_numbers",
        (call, options) ->
            options.decodesInvalidNumbers = readSwitch(call, options.decodesInvalidNumbers));
    adder.accept(
        "encode_keep_buffer",
        (call, options) -> options.keepsBuffer = readSwitch(call, options.keepsBuffer));
    adder.accept(
        "new",
        (call, _) -> {
          JsonOptions options = new JsonOptions();
          return createTable(_ -> options, call.getMeter());
        });
    return table;
  }

  private static Object setSparseArrays(Call call, JsonOptions options) {
    options.convertsSparseArrays = readSwitch(call, options.convertsSparseArrays);
    options.sparseRatio = readCount(call, 2, options.sparseRatio, 0, Integer.MAX_VALUE);
    options.safeArrayLength = readCount(call, 3, options.safeArrayLength, 0, Integer.MAX_VALUE);
    return Builtin.returnAll(
        options.convertsSparseArrays,
        (double) options.sparseRatio,
        (double) options.safeArrayLength);
  }

  private static Object setInvalidNumbers(Call call, JsonOptions options) {
    if (call.get(1) != NIL) {
      options.encodesInvalidNumbersAsNull = call.get(1).equals("null");
      options.encodesInvalidNumbers =
          options.encodesInvalidNumbersAsNull || readSwitch(call, false);
    }
    return options.encodesInvalidNumbersAsNull ? "null" : options.encodesInvalidNumbers;
  }

  private static int readCount(Call call, int position, int current, int minValue, int maxValue) {
    int value = call.getInt(position, current);
    call.checkArgument(
        value >= minValue && value <= maxValue,
        1,
        "expected integer between " + minValue + " and " + maxValue);
    return value;
  }

  private static boolean readSwitch(Call call, boolean current) {
    if (call.get(1) instanceof Boolean flag) {
      return flag;
    }
    String word = call.getString(1, current ? "on" : "off");
    if (!word.equals("on") && !word.equals("off")) {
      throw call.createArgumentError(1, "invalid option '" + word + "'");
    }
    return word.equals("on");
  }
}
