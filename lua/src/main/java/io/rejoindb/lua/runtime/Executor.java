package io.rejoindb.lua.runtime;

import static io.rejoindb.lua.value.Values.NIL;
import static java.util.Objects.requireNonNull;

import io.rejoindb.lua.compiler.Instruction;
import io.rejoindb.lua.compiler.Opcode;
import io.rejoindb.lua.compiler.Prototype;
import io.rejoindb.lua.value.LuaError;
import io.rejoindb.lua.value.LuaTable;
import io.rejoindb.lua.value.Meter;
import io.rejoindb.lua.value.Values;

/**
 * Executes instructions. A call from Lua code to Lua code takes no room on the Java stack, so
 * recursion is cheap and a coroutine can be suspended.
 */
final class Executor {
  private static final int MAX_CALL_DEPTH = 20_000;
  private static final int INSTRUCTION_WORK = 4;
  private static final int CALL_WORK = 16;

  /** The result of a {@link Builtin} that suspends its coroutine. */
  static final Object YIELD = new Object();

  private final Interpreter interpreter;
  private final ResourceMeter meter;
  private final Operators operators;
  private final LuaTable globals;

  Executor(Interpreter interpreter, ResourceMeter meter, Operators operators, LuaTable globals) {
    this.interpreter = interpreter;
    this.meter = meter;
    this.operators = operators;
    this.globals = globals;
  }

  /**
   * Calls the value at {@code functionIndex} with those above it. A {@link Builtin} runs at once,
   * and a {@link Closure} becomes the top frame.
   */
  void startCall(Coroutine coroutine, int functionIndex, int resultCount) {
    meter.countWork(CALL_WORK);
    if (coroutine.frame.depth >= MAX_CALL_DEPTH) {
      throw ResourceMeter.createRecursionError();
    }
    Object function = coroutine.stack[functionIndex];
    if (function instanceof Closure closure) {
      enterClosure(coroutine, new Frame(coroutine.frame, closure, functionIndex, resultCount));
    } else if (function instanceof Builtin builtin) {
      coroutine.frame = new Frame(coroutine.frame, null, functionIndex, resultCount);
      Object result = builtin.body.execute(new Call(interpreter, coroutine));
      if (!YIELD.equals(result)) {
        finishBuiltin(coroutine, result);
      }
    } else {
      Object handler = operators.getMetamethod(function, "__call");
      if (!Operators.isFunction(handler)) {
        throw operators.createOperandError("call", function, 0);
      }
      Object[] arguments = coroutine.popFrom(functionIndex);
      coroutine.push(handler);
      coroutine.pushAll(arguments);
      startCall(coroutine, functionIndex, resultCount);
    }
  }

  void finishBuiltin(Coroutine coroutine, Object result) {
    int startIndex = coroutine.top;
    if (result instanceof Object[] values) {
      coroutine.pushAll(values);
    } else {
      coroutine.push(result);
    }
    coroutine.finishCall(startIndex);
  }

  private void enterClosure(Coroutine coroutine, Frame frame) {
    Prototype prototype = requireNonNull(frame.closure).prototype;
    int endIndex = frame.functionIndex + 1 + prototype.parameterCount();
    if (prototype.isVariadic() && coroutine.top > endIndex) {
      frame.variableArguments = coroutine.popFrom(endIndex);
    }
    coroutine.setTop(endIndex);
    coroutine.frame = frame;
  }

  /** Runs until {@code caller} is the top frame again, or the coroutine yields. */
  void runUntil(Coroutine coroutine, Frame caller) {
    while (coroutine.frame.depth > caller.depth && coroutine.frame.closure != null) {
      runFrame(coroutine, coroutine.frame, coroutine.frame.closure);
    }
  }

  /** Runs until the next call or return. */
  private void runFrame(Coroutine coroutine, Frame frame, Closure closure) {
    Instruction[] code = closure.prototype.code();
    int base = frame.functionIndex + 1;
    while (true) {
      meter.countWork(INSTRUCTION_WORK);
      Instruction instruction = code[frame.nextInstructionIndex++];
      int index = base + instruction.getSlot();
      Opcode opcode = instruction.getOpcode();
      switch (opcode) {
        case CONSTANT -> coroutine.push(instruction.getConstant());
        case SET_TOP -> coroutine.setTop(index);
        case GET_LOCAL -> {
          Object value = coroutine.stack[index];
          coroutine.push(value instanceof Cell cell ? cell.value : value);
        }
        case SET_LOCAL -> {
          if (coroutine.stack[index] instanceof Cell cell) {
            cell.value = coroutine.pop();
          } else {
            coroutine.stack[index] = coroutine.pop();
          }
        }
        case GET_CAPTURED -> coroutine.push(closure.cells[instruction.getSlot()].value);
        case SET_CAPTURED -> closure.cells[instruction.getSlot()].value = coroutine.pop();
        case GET_GLOBAL -> coroutine.push(operators.getIndex(globals, instruction.getConstant()));
        case SET_GLOBAL -> operators.setIndex(globals, instruction.getConstant(), coroutine.pop());
        case GET_INDEX ->
            coroutine.replace(2, operators.getIndex(coroutine.peek(1), coroutine.peek(0)));
        case GET_FIELD ->
            coroutine.replace(1, operators.getIndex(coroutine.peek(0), instruction.getConstant()));
        case SET_INDEX ->
            operators.setIndex(coroutine.stack[index], coroutine.stack[index + 1], coroutine.pop());
        case GET_METHOD -> {
          Object object = coroutine.peek(0);
          coroutine.replace(1, operators.getIndex(object, instruction.getConstant()));
          coroutine.push(object);
        }
        case NEW_TABLE -> coroutine.push(new LuaTable(meter));
        case INITIALIZE_ENTRY -> {
          ((LuaTable) coroutine.stack[index]).put(coroutine.peek(1), coroutine.peek(0));
          coroutine.top -= 2;
        }
        case INITIALIZE_ITEMS -> initializeItems(coroutine, index, instruction.getOperand());
        case ADD, SUBTRACT, MULTIPLY, DIVIDE, MODULO, POWER ->
            coroutine.replace(
                2, operators.computeArithmetic(opcode, coroutine.peek(1), coroutine.peek(0)));
        case NEGATE ->
            coroutine.replace(
                1, operators.computeArithmetic(opcode, coroutine.peek(0), coroutine.peek(0)));
        case NOT -> coroutine.replace(1, !Values.isTrue(coroutine.peek(0)));
        case LENGTH -> coroutine.replace(1, operators.getLength(coroutine.peek(0)));
        case CONCATENATE -> operators.concatenate(coroutine, index);
        case EQUAL, NOT_EQUAL, LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL ->
            coroutine.replace(2, compare(opcode, coroutine.peek(1), coroutine.peek(0)));
        case JUMP -> jumpIf(true, frame, instruction);
        case JUMP_IF_FALSE -> jumpIf(!Values.isTrue(coroutine.pop()), frame, instruction);
        case AND, OR -> {
          boolean isDecided = Values.isTrue(coroutine.peek(0)) == (opcode == Opcode.OR);
          coroutine.top -= isDecided ? 0 : 1;
          jumpIf(isDecided, frame, instruction);
        }
        case CALL, TAIL_CALL -> {
          if (opcode == Opcode.TAIL_CALL && coroutine.stack[index] instanceof Closure) {
            coroutine.moveDown(index, frame.functionIndex);
            coroutine.frame = requireNonNull(frame.parent);
            startCall(coroutine, frame.functionIndex, frame.resultCount);
          } else {
            startCall(coroutine, index, instruction.getOperand());
          }
          return;
        }
        case RETURN -> {
          coroutine.finishCall(index);
          return;
        }
        case VARARG -> pushVariableArguments(coroutine, frame, instruction.getOperand());
        case CLOSURE ->
            coroutine.push(
                createClosure(coroutine, base, closure, (Prototype) instruction.getConstant()));
        case PREPARE_COUNT -> prepareCount(coroutine.stack, index);
        case COUNT -> jumpIf(!tryCount(coroutine, index), frame, instruction);
        case ITERATE -> {
          coroutine.stack[index - 1] = coroutine.stack[index];
          jumpIf(coroutine.stack[index] == NIL, frame, instruction);
        }
      }
    }
  }

  private static void jumpIf(boolean condition, Frame frame, Instruction jump) {
    if (condition) {
      frame.nextInstructionIndex = jump.getOperand();
    }
  }

  private boolean compare(Opcode opcode, Object left, Object right) {
    return switch (opcode) {
      case EQUAL -> operators.areEqual(left, right);
      case NOT_EQUAL -> !operators.areEqual(left, right);
      case LESS, LESS_OR_EQUAL -> operators.isOrdered(left, right, opcode != Opcode.LESS);
      default -> operators.isOrdered(right, left, opcode != Opcode.GREATER);
    };
  }

  private static void initializeItems(Coroutine coroutine, int tableIndex, int firstItemIndex) {
    LuaTable table = (LuaTable) coroutine.stack[tableIndex];
    for (int index = tableIndex + 1; index < coroutine.top; index++) {
      table.initializeItem(firstItemIndex + index - tableIndex - 1, coroutine.stack[index]);
    }
    coroutine.top = tableIndex + 1;
  }

  private static void pushVariableArguments(Coroutine coroutine, Frame frame, int count) {
    int startIndex = coroutine.top;
    coroutine.pushAll(frame.variableArguments);
    if (count != Instruction.ALL_VALUES) {
      coroutine.setTop(startIndex + count);
    }
  }

  private Closure createClosure(
      Coroutine coroutine, int base, Closure enclosing, Prototype prototype) {
    Cell[] cells = new Cell[prototype.captures().size()];
    meter.countAllocation((2L + 2L * cells.length) * Meter.OBJECT_BYTES);
    for (int cellIndex = 0; cellIndex < cells.length; cellIndex++) {
      Prototype.Capture capture = prototype.captures().get(cellIndex);
      if (capture.isLocal()) {
        Object value = coroutine.stack[base + capture.index()];
        cells[cellIndex] = value instanceof Cell cell ? cell : new Cell(value);
        coroutine.stack[base + capture.index()] = cells[cellIndex];
      } else {
        cells[cellIndex] = enclosing.cells[capture.index()];
      }
    }
    return new Closure(prototype, cells);
  }

  private void prepareCount(Object[] stack, int index) {
    double start = requireLoopNumber(stack[index], "initial value");
    stack[index + 1] = requireLoopNumber(stack[index + 1], "limit");
    double step = requireLoopNumber(stack[index + 2], "step");
    stack[index] = start - step;
    stack[index + 2] = step;
  }

  private double requireLoopNumber(Object value, String role) {
    Double number = Values.toNumber(value, meter);
    if (number == null) {
      throw new LuaError("'for' " + role + " must be a number");
    }
    return number;
  }

  private static boolean tryCount(Coroutine coroutine, int index) {
    double step = (Double) coroutine.stack[index + 2];
    double limit = (Double) coroutine.stack[index + 1];
    Double counter = (Double) coroutine.stack[index] + step;
    coroutine.stack[index] = counter;
    coroutine.push(counter);
    return step > 0 ? counter <= limit : limit <= counter;
  }
}
