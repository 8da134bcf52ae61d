package io.rejoindb.lua.runtime;

import static io.rejoindb.lua.value.Values.NIL;
import static java.util.Objects.requireNonNull;

import io.rejoindb.lua.compiler.Instruction;
import io.rejoindb.lua.compiler.Opcode;
import io.rejoindb.lua.value.LuaError;
import io.rejoindb.lua.value.LuaTable;
import io.rejoindb.lua.value.Meter;
import io.rejoindb.lua.value.Values;
import org.jspecify.annotations.Nullable;

/** The operators of Lua, with their conversions and metamethods. */
public final class Operators {
  private static final int MAX_CHAIN_LENGTH = 100;
  private static final int POWER_WORK = 32;

  private final Interpreter interpreter;
  private final Meter meter;
  private final LuaTable stringMetatable;

  Operators(Interpreter interpreter, Meter meter, LuaTable stringMetatable) {
    this.interpreter = interpreter;
    this.meter = meter;
    this.stringMetatable = stringMetatable;
  }

  public static boolean isFunction(Object value) {
    return value instanceof Closure || value instanceof Builtin;
  }

  public @Nullable LuaTable findMetatable(Object value) {
    if (value instanceof LuaTable table) {
      return table.findMetatable();
    }
    return value instanceof String ? stringMetatable : null;
  }

  /** Returns nil if there is none. */
  public Object getMetamethod(Object value, String event) {
    LuaTable metatable = findMetatable(value);
    return metatable == null ? NIL : metatable.get(event);
  }

  public Object getIndex(Object object, Object key) {
    Object target = object;
    for (int step = 0; step < MAX_CHAIN_LENGTH; step++) {
      Object value = target instanceof LuaTable table ? table.get(key) : NIL;
      Object handler = value == NIL ? getIndexHandler(target, "__index", step) : NIL;
      if (handler == NIL) {
        return value;
      }
      if (isFunction(handler)) {
        return interpreter.callForValue(handler, target, key);
      }
      target = handler;
    }
    throw new LuaError("loop in gettable");
  }

  void setIndex(Object object, Object key, Object value) {
    Object target = object;
    for (int step = 0; step < MAX_CHAIN_LENGTH; step++) {
      Object handler = getIndexHandler(target, "__newindex", step);
      if (target instanceof LuaTable table && (handler == NIL || table.get(key) != NIL)) {
        table.put(key, value);
        return;
      }
      if (isFunction(handler)) {
        var _ = interpreter.callForValue(handler, target, key, value);
        return;
      }
      target = handler;
    }
    throw new LuaError("loop in settable");
  }

  private Object getIndexHandler(Object target, String event, int step) {
    Object handler = getMetamethod(target, event);
    if (handler == NIL && !(target instanceof LuaTable)) {
      throw createOperandError("index", target, step == 0 ? 0 : -1);
    }
    return handler;
  }

  Object computeArithmetic(Opcode opcode, Object first, Object second) {
    Double left = Values.toNumber(first, meter);
    Double right = Values.toNumber(second, meter);
    if (left != null && right != null) {
      return computeNumber(opcode, left, right);
    }
    Object handler = getBinaryHandler(first, second, getEvent(opcode));
    if (handler == NIL) {
      throw createOperandError(
          "perform arithmetic on", left == null ? first : second, left == null ? 0 : 1);
    }
    return interpreter.callForValue(handler, first, second);
  }

  private double computeNumber(Opcode opcode, double left, double right) {
    return switch (opcode) {
      case ADD -> left + right;
      case SUBTRACT -> left - right;
      case MULTIPLY -> left * right;
      case DIVIDE -> left / right;
      case MODULO -> left - Math.floor(left / right) * right;
      case NEGATE -> -left;
      default -> computePower(left, right, meter);
    };
  }

  /** Follows C where Java differs: 1 to any power, and -1 to an infinite one, is 1. */
  public static double computePower(double base, double exponent, Meter meter) {
    meter.countWork(POWER_WORK);
    return base == 1 || (base == -1 && Double.isInfinite(exponent)) ? 1 : Math.pow(base, exponent);
  }

  private static String getEvent(Opcode opcode) {
    return switch (opcode) {
      case ADD -> "__add";
      case SUBTRACT -> "__sub";
      case MULTIPLY -> "__mul";
      case DIVIDE -> "__div";
      case MODULO -> "__mod";
      case NEGATE -> "__unm";
      default -> "__pow";
    };
  }

  private Object getBinaryHandler(Object first, Object second, String event) {
    Object handler = getMetamethod(first, event);
    return handler != NIL ? handler : getMetamethod(second, event);
  }

  double getLength(Object value) {
    if (value instanceof String text) {
      return text.length();
    }
    if (value instanceof LuaTable table) {
      return table.getLength();
    }
    throw createOperandError("get length of", value, 0);
  }

  /** Replaces the values from {@code startIndex} on by their concatenation, from right to left. */
  void concatenate(Coroutine coroutine, int startIndex) {
    while (coroutine.top - startIndex > 1) {
      int textCount = 0;
      while (textCount < coroutine.top - startIndex && isText(coroutine.peek(textCount))) {
        textCount++;
      }
      if (textCount >= 2) {
        coroutine.replace(textCount, joinTexts(coroutine, textCount));
        continue;
      }
      Object first = coroutine.peek(1);
      Object second = coroutine.peek(0);
      Object handler = getBinaryHandler(first, second, "__concat");
      if (handler == NIL) {
        int distance = isText(first) ? 0 : 1;
        throw createOperandError(
            "concatenate", coroutine.peek(distance), coroutine.top - 1 - distance - startIndex);
      }
      coroutine.replace(2, interpreter.callForValue(handler, first, second));
    }
  }

  private static boolean isText(Object value) {
    return value instanceof String || value instanceof Double;
  }

  private String joinTexts(Coroutine coroutine, int count) {
    String[] parts = new String[count];
    long length = 0;
    for (int index = 0; index < count; index++) {
      parts[index] = requireNonNull(Values.toText(coroutine.peek(count - 1 - index), meter));
      length += parts[index].length();
    }
    meter.countString(length);
    return String.join("", parts);
  }

  boolean areEqual(Object first, Object second) {
    if (Values.areRawEqual(first, second, meter)) {
      return true;
    }
    Object handler = first instanceof LuaTable ? getSharedHandler(first, second, "__eq") : NIL;
    return handler != NIL && Values.isTrue(interpreter.callForValue(handler, first, second));
  }

  /** Returns {@code first < second}, or with {@code allowsEqual}, {@code first <= second}. */
  public boolean isOrdered(Object first, Object second, boolean allowsEqual) {
    if (first instanceof Double left && second instanceof Double right) {
      return allowsEqual ? left <= right : left < right;
    }
    if (first instanceof String left && second instanceof String right) {
      meter.countScan(Math.min(left.length(), right.length()));
      return left.compareTo(right) < (allowsEqual ? 1 : 0);
    }
    Object handler = getSharedHandler(first, second, allowsEqual ? "__le" : "__lt");
    if (handler != NIL) {
      return Values.isTrue(interpreter.callForValue(handler, first, second));
    }
    if (allowsEqual && getSharedHandler(first, second, "__lt") != NIL) {
      return !isOrdered(/* first= */ second, /* second= */ first, false);
    }
    String firstType = Values.getTypeName(first);
    String secondType = Values.getTypeName(second);
    throw new LuaError(
        firstType.equals(secondType)
            ? "attempt to compare two " + firstType + " values"
            : "attempt to compare " + firstType + " with " + secondType);
  }

  private Object getSharedHandler(Object first, Object second, String event) {
    Object handler = getMetamethod(first, event);
    return Values.areRawEqual(handler, getMetamethod(second, event), meter) ? handler : NIL;
  }

  /** Blames the operand at {@code operandIndex} of the running instruction. */
  LuaError createOperandError(String action, Object value, int operandIndex) {
    Instruction instruction = interpreter.coroutine.frame.findInstruction();
    Instruction.Variable variable =
        instruction == null ? null : instruction.getOperandVariable(operandIndex);
    String type = "a " + Values.getTypeName(value) + " value";
    return new LuaError(
        "attempt to "
            + action
            + " "
            + (variable == null || variable.name().isEmpty()
                ? type
                : variable.kind() + " '" + variable.name() + "' (" + type + ")"));
  }
}
