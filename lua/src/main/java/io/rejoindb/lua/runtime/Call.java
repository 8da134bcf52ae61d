package io.rejoindb.lua.runtime;

import static io.rejoindb.lua.value.Values.NIL;
import static java.util.Objects.requireNonNull;

import io.rejoindb.lua.compiler.Instruction;
import io.rejoindb.lua.value.LuaError;
import io.rejoindb.lua.value.LuaTable;
import io.rejoindb.lua.value.Meter;
import io.rejoindb.lua.value.Values;
import java.util.Arrays;

/** The arguments of a {@link Builtin}, numbered from 1, and their conversions. */
public final class Call {
  private final Interpreter interpreter;
  private final Coroutine coroutine;
  private final Frame frame;
  private final int count;

  Call(Interpreter interpreter, Coroutine coroutine) {
    this.interpreter = interpreter;
    this.coroutine = coroutine;
    frame = coroutine.frame;
    count = coroutine.top - frame.functionIndex - 1;
  }

  public Interpreter getInterpreter() {
    return interpreter;
  }

  public Meter getMeter() {
    return interpreter.getMeter();
  }

  public int getCount() {
    return count;
  }

  /** Returns nil for a missing argument. */
  public Object get(int position) {
    return position <= count ? coroutine.stack[frame.functionIndex + position] : NIL;
  }

  public Object[] getFrom(int position) {
    int startIndex = frame.functionIndex + Math.min(position, count + 1);
    getMeter().countAllocation((long) Long.BYTES * count);
    return Arrays.copyOfRange(coroutine.stack, startIndex, frame.functionIndex + count + 1);
  }

  /** Makes {@code value}, which Java code holds, count as reachable until the call ends. */
  public <T> T retainValue(T value) {
    coroutine.push(value);
    return value;
  }

  public Object requireAny(int position) {
    checkArgument(position <= count, position, "value expected");
    return get(position);
  }

  public LuaTable requireTable(int position) {
    if (get(position) instanceof LuaTable table) {
      return table;
    }
    throw createTypeError(position, "table");
  }

  public Object requireFunction(int position) {
    if (!Operators.isFunction(get(position))) {
      throw createTypeError(position, "function");
    }
    return get(position);
  }

  public String requireString(int position) {
    String text = Values.toText(get(position), getMeter());
    if (text == null) {
      throw createTypeError(position, "string");
    }
    return text;
  }

  public double requireNumber(int position) {
    Double number = Values.toNumber(get(position), getMeter());
    if (number == null) {
      throw createTypeError(position, "number");
    }
    return number;
  }

  /** Truncates the number, and limits it to the range of an {@code int}. */
  public int requireInt(int position) {
    return (int) requireNumber(position);
  }

  public int getInt(int position, int defaultValue) {
    return get(position) == NIL ? defaultValue : requireInt(position);
  }

  public String getString(int position, String defaultValue) {
    return get(position) == NIL ? defaultValue : requireString(position);
  }

  public void checkArgument(boolean isValid, int position, String problem) {
    if (!isValid) {
      throw createArgumentError(position, problem);
    }
  }

  public LuaError createTypeError(int position, String expectedType) {
    String actualType = position > count ? "no value" : Values.getTypeName(get(position));
    return createArgumentError(position, expectedType + " expected, got " + actualType);
  }

  public LuaError createArgumentError(int position, String problem) {
    Instruction caller = requireNonNull(frame.parent).findInstruction();
    Instruction.Variable variable = caller == null ? null : caller.getOperandVariable(0);
    String name = variable == null || variable.name().isEmpty() ? "?" : variable.name();
    boolean isMethod = variable != null && variable.kind().equals("method");
    return new LuaError(
        isMethod && position == 1
            ? "calling '" + name + "' on bad self (" + problem + ")"
            : "bad argument #"
                + (position - (isMethod ? 1 : 0))
                + " to '"
                + name
                + "' ("
                + problem
                + ")");
  }
}
