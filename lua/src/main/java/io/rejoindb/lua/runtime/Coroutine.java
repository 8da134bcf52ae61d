package io.rejoindb.lua.runtime;

import static io.rejoindb.lua.value.Values.NIL;
import static java.util.Objects.requireNonNull;

import io.rejoindb.lua.compiler.Instruction;
import io.rejoindb.lua.value.Meter;
import io.rejoindb.lua.value.Values;
import java.util.Arrays;

/** A stack of values and calls: that of the main program, or of a coroutine. */
public final class Coroutine implements Values.Reference {
  /** A reference and a boxed number. */
  static final int SLOT_BYTES = 24;

  private static final int INITIAL_SLOT_COUNT = 32;

  /** The result of {@code coroutine.status}. */
  public enum Status {
    SUSPENDED,
    RUNNING,
    NORMAL,
    DEAD
  }

  final Frame bottomFrame = new Frame(null, null, 0, 0);
  Object[] stack = new Object[INITIAL_SLOT_COUNT];
  int top;
  Frame frame = bottomFrame;
  Status status = Status.SUSPENDED;

  /** How many of its running calls were made by Java code, which a yield cannot suspend. */
  int javaCallCount;

  private final Meter meter;

  Coroutine(Meter meter) {
    this.meter = meter;
  }

  /** Creates a coroutine that calls {@code function} when it is first resumed. */
  public static Coroutine create(Object function, Meter meter) {
    meter.countAllocation(2L * Frame.SIZE_BYTES + SLOT_BYTES * INITIAL_SLOT_COUNT);
    Coroutine coroutine = new Coroutine(meter);
    coroutine.push(function);
    return coroutine;
  }

  @Override
  public String getTypeName() {
    return "thread";
  }

  public Status getStatus() {
    return status;
  }

  void push(Object value) {
    if (top == stack.length) {
      meter.countAllocation((long) SLOT_BYTES * stack.length);
      stack = Arrays.copyOf(stack, 2 * stack.length);
    }
    stack[top++] = value;
  }

  void pushAll(Object[] values) {
    meter.countWork(values.length);
    for (Object value : values) {
      push(value);
    }
  }

  Object pop() {
    return stack[--top];
  }

  Object peek(int distance) {
    return stack[top - 1 - distance];
  }

  /** Pops {@code operandCount} values, which stayed reachable while {@code result} was computed. */
  void replace(int operandCount, Object result) {
    top -= operandCount - 1;
    stack[top - 1] = result;
  }

  /** Drops values or pushes nils. */
  void setTop(int newTop) {
    while (top < newTop) {
      meter.countWork(1);
      push(NIL);
    }
    top = newTop;
  }

  /** Pops the values from {@code startIndex} on. */
  Object[] popFrom(int startIndex) {
    meter.countAllocation((long) Long.BYTES * (top - startIndex));
    Object[] values = Arrays.copyOfRange(stack, startIndex, top);
    top = startIndex;
    return values;
  }

  /** Ends the top call, whose results are the values from {@code startIndex} on. */
  void finishCall(int startIndex) {
    Frame finished = frame;
    moveDown(startIndex, finished.functionIndex);
    frame = requireNonNull(finished.parent);
    if (finished.resultCount != Instruction.ALL_VALUES) {
      setTop(finished.functionIndex + finished.resultCount);
    }
  }

  /**
   * Moves the values from {@code startIndex} on to {@code targetIndex}, and drops those between.
   */
  void moveDown(int startIndex, int targetIndex) {
    int count = top - startIndex;
    meter.countWork(count);
    System.arraycopy(stack, startIndex, stack, targetIndex, count);
    top = targetIndex + count;
  }
}
