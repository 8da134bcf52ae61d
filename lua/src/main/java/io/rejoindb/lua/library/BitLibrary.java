package io.rejoindb.lua.library;

import io.rejoindb.lua.runtime.Call;
import io.rejoindb.lua.value.LuaTable;
import java.util.HexFormat;
import java.util.function.IntBinaryOperator;

/** The table {@code bit}, with the interface of LuaBitOp: operations on signed 32-bit integers. */
final class BitLibrary {
  /** Adding it rounds a number to an integer, and leaves that in the lowest bits of the sum. */
  private static final double ROUNDING_OFFSET = 0x1.8p52;

  private BitLibrary() {}

  static LuaTable createTable() {
    return new LibraryBuilder()
        .addFunction("tobit", call -> (double) requireBits(call, 1))
        .addFunction("bnot", call -> (double) ~requireBits(call, 1))
        .addFunction("bswap", call -> (double) Integer.reverseBytes(requireBits(call, 1)))
        .addFunction("band", call -> combine(call, call.getCount(), (a, b) -> a & b))
        .addFunction("bor", call -> combine(call, call.getCount(), (a, b) -> a | b))
        .addFunction("bxor", call -> combine(call, call.getCount(), (a, b) -> a ^ b))
        .addFunction("lshift", call -> combine(call, 2, (bits, count) -> bits << count))
        .addFunction("rshift", call -> combine(call, 2, (bits, count) -> bits >>> count))
        .addFunction("arshift", call -> combine(call, 2, (bits, count) -> bits >> count))
        .addFunction("rol", call -> combine(call, 2, Integer::rotateLeft))
        .addFunction("ror", call -> combine(call, 2, Integer::rotateRight))
        .addFunction("tohex", BitLibrary::formatHex)
        .build();
  }

  private static int requireBits(Call call, int position) {
    return (int) Double.doubleToLongBits(call.requireNumber(position) + ROUNDING_OFFSET);
  }

  private static double combine(Call call, int operandCount, IntBinaryOperator operator) {
    int result = requireBits(call, 1);
    for (int position = 2; position <= operandCount; position++) {
      result = operator.applyAsInt(result, requireBits(call, position));
    }
    return result;
  }

  private static Object formatHex(Call call) {
    int bits = requireBits(call, 1);
    long digitCount = call.getCount() < 2 ? 8 : requireBits(call, 2);
    HexFormat format = digitCount < 0 ? HexFormat.of().withUpperCase() : HexFormat.of();
    call.getMeter().countString(8);
    return format.toHexDigits(bits, (int) Math.min(Math.abs(digitCount), 8));
  }
}
