package io.rejoindb.lua.library;

import static io.rejoindb.lua.runtime.Builtin.returnAll;

import io.rejoindb.lua.runtime.Builtin;
import io.rejoindb.lua.runtime.Call;
import io.rejoindb.lua.runtime.Interpreter;
import io.rejoindb.lua.runtime.Operators;
import io.rejoindb.lua.value.LuaError;
import io.rejoindb.lua.value.LuaTable;
import io.rejoindb.lua.value.Values;
import java.util.function.DoubleUnaryOperator;

/** The table {@code math}. */
final class MathLibrary {
  private static final int TRANSCENDENTAL_WORK = 32;

  private MathLibrary() {}

  /** The generator of POSIX's {@code lrand48}, so that a seed gives the sequence of Valkey. */
  private static final class RandomSequence {
    private long state;

    void setSeed(int seed) {
      state = Integer.toUnsignedLong(seed) << 16 | 0x330e;
    }

    double nextFraction() {
      state = (state * 0x5_deec_e66dL + 0xb) & ((1L << 48) - 1);
      return (double) ((state >>> 17) % Integer.MAX_VALUE) / Integer.MAX_VALUE;
    }
  }

  static LuaTable createTable() {
    LibraryBuilder builder =
        new LibraryBuilder()
            .addConstant("pi", Math.PI)
            .addConstant("huge", Double.POSITIVE_INFINITY)
            .addFunction("abs", call -> Math.abs(call.requireNumber(1)))
            .addFunction("floor", call -> Math.floor(call.requireNumber(1)))
            .addFunction("ceil", call -> Math.ceil(call.requireNumber(1)))
            .addFunction("min", call -> findExtreme(call, -1))
            .addFunction("max", call -> findExtreme(call, 1))
            .addFunction("fmod", MathLibrary::computeRemainder)
            .addFunction("mod", MathLibrary::computeRemainder)
            .addFunction("modf", MathLibrary::splitFraction)
            .addFunction("frexp", MathLibrary::splitExponent)
            .addFunction("ldexp", call -> Math.scalb(call.requireNumber(1), call.requireInt(2)))
            .addFunction("atan2", call -> Math.atan2(call.requireNumber(1), call.requireNumber(2)))
            .addFunction(
                "pow",
                call ->
                    Operators.computePower(
                        call.requireNumber(1), call.requireNumber(2), call.getMeter()))
            .addFunction("random", MathLibrary::drawRandom)
            .addFunction(
                "randomseed",
                call -> {
                  setRandomSeed(call.getInterpreter(), (int) Values.toLong(call.requireNumber(1)));
                  return Builtin.NO_VALUES;
                });
    addUnary(builder, "sqrt", Math::sqrt);
    addUnary(builder, "exp", Math::exp);
    addUnary(builder, "log", Math::log);
    addUnary(builder, "log10", Math::log10);
    addUnary(builder, "sin", Math::sin);
    addUnary(builder, "cos", Math::cos);
    addUnary(builder, "tan", Math::tan);
    addUnary(builder, "asin", Math::asin);
    addUnary(builder, "acos", Math::acos);
    addUnary(builder, "atan", Math::atan);
    addUnary(builder, "sinh", Math::sinh);
    addUnary(builder, "cosh", Math::cosh);
    addUnary(builder, "tanh", Math::tanh);
    addUnary(builder, "deg", radians -> radians / (Math.PI / 180));
    addUnary(builder, "rad", degrees -> degrees * (Math.PI / 180));
    return builder.build();
  }

  static void setRandomSeed(Interpreter interpreter, int seed) {
    interpreter.getState(RandomSequence.class, RandomSequence::new).setSeed(seed);
  }

  private static void addUnary(LibraryBuilder builder, String name, DoubleUnaryOperator function) {
    builder.addFunction(
        name,
        call -> {
          call.getMeter().countWork(TRANSCENDENTAL_WORK);
          return function.applyAsDouble(call.requireNumber(1));
        });
  }

  /** Returns the maximum for a {@code sign} of 1, and the minimum for -1. */
  private static double findExtreme(Call call, int sign) {
    double extreme = call.requireNumber(1);
    for (int position = 2; position <= call.getCount(); position++) {
      double number = call.requireNumber(position);
      extreme = sign * number > sign * extreme ? number : extreme;
    }
    return extreme;
  }

  /** Its time grows with the difference of the exponents. */
  private static Object computeRemainder(Call call) {
    double dividend = call.requireNumber(1);
    double divisor = call.requireNumber(2);
    call.getMeter()
        .countWork(
            (long) TRANSCENDENTAL_WORK
                + Math.max(0, Math.getExponent(dividend) - Math.getExponent(divisor)));
    return dividend % divisor;
  }

  private static Object splitFraction(Call call) {
    double number = call.requireNumber(1);
    double whole = number < 0 ? Math.ceil(number) : Math.floor(number);
    return returnAll(whole, Math.copySign(Double.isInfinite(number) ? 0 : number - whole, number));
  }

  private static Object splitExponent(Call call) {
    double number = call.requireNumber(1);
    if (number == 0 || !Double.isFinite(number)) {
      return returnAll(number, 0.0);
    }
    int shift = Math.abs(number) < Double.MIN_NORMAL ? Double.PRECISION : 0;
    int exponent = Math.getExponent(Math.scalb(number, shift)) + 1 - shift;
    return returnAll(Math.scalb(number, -exponent), (double) exponent);
  }

  private static Object drawRandom(Call call) {
    double fraction =
        call.getInterpreter().getState(RandomSequence.class, RandomSequence::new).nextFraction();
    if (call.getCount() == 0) {
      return fraction;
    }
    if (call.getCount() > 2) {
      throw new LuaError("wrong number of arguments");
    }
    double low = call.getCount() == 1 ? 1 : call.requireInt(1);
    double high = call.requireInt(call.getCount());
    call.checkArgument(low <= high, call.getCount(), "interval is empty");
    return Math.floor(fraction * (high - low + 1)) + low;
  }
}
