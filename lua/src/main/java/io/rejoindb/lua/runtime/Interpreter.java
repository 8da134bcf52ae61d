package io.rejoindb.lua.runtime;

import static io.rejoindb.lua.value.Values.NIL;
import static java.util.Objects.requireNonNull;

import io.rejoindb.lua.compiler.Instruction;
import io.rejoindb.lua.value.LuaError;
import io.rejoindb.lua.value.LuaTable;
import io.rejoindb.lua.value.Meter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The state of one run of a script. It shares only read-only tables with other runs, and is
 * confined to one thread. After any exception but a {@link LuaError} it must not be used.
 */
public final class Interpreter {
  /** A call from Java code takes the Java stack of this many levels of {@link Meter}. */
  private static final int NESTING_PER_CALL = 2;

  /** The one that is running. */
  Coroutine coroutine;

  private final ResourceMeter meter;
  private final Operators operators;
  private final Executor executor;

  /** The main program, and the coroutines that it has resumed in turn. */
  private final List<Coroutine> activeCoroutines = new ArrayList<>(1);

  private final Map<Class<?>, Object> states = new HashMap<>(4);
  private final List<Object> retainedValues = new ArrayList<>();

  /** The result of a call: its values, or else an error and the line at which it was raised. */
  public record Outcome(Object[] values, @Nullable Object error, int errorLine) {}

  /** Both tables must be read-only if other runs share them. */
  public Interpreter(LuaTable globals, LuaTable stringMetatable, Host host, long maxMemoryBytes) {
    meter = new ResourceMeter(host, maxMemoryBytes, this);
    operators = new Operators(this, meter, stringMetatable);
    executor = new Executor(this, meter, operators, globals);
    coroutine = new Coroutine(meter);
    coroutine.status = Coroutine.Status.RUNNING;
    activeCoroutines.add(coroutine);
  }

  public Meter getMeter() {
    return meter;
  }

  public Operators getOperators() {
    return operators;
  }

  /** Returns the {@link Meter#countWork units of work} so far. */
  public long getTotalWork() {
    return meter.getTotalWork();
  }

  /** Returns the memory in use, which may include garbage. */
  public long getEstimatedBytes() {
    return meter.getEstimatedBytes();
  }

  /** Passes the work that has not been reported yet to the host. */
  public void reportWork() {
    meter.reportWork();
  }

  /** Returns what a library keeps for this run. {@code factory} creates it on first use. */
  public <T> T getState(Class<T> type, Supplier<T> factory) {
    return type.cast(states.computeIfAbsent(type, _ -> factory.get()));
  }

  /** Returns what {@link #setState} has set. */
  public <T> T getState(Class<T> type) {
    return type.cast(requireNonNull(states.get(type)));
  }

  public <T> void setState(Class<T> type, T state) {
    states.put(type, state);
  }

  /** Makes {@code value}, which Java code holds for the whole run, count as reachable. */
  public void retainValue(Object value) {
    retainedValues.add(value);
  }

  /** Returns the first result of a call. */
  public Object callForValue(Object function, Object... arguments) {
    runCall(function, arguments, 1);
    return coroutine.pop();
  }

  /** Calls {@code function}, and catches its {@link LuaError}. */
  public Outcome callProtected(Object function, Object... arguments) {
    Frame caller = coroutine.frame;
    int startIndex = coroutine.top;
    try {
      runCall(function, arguments, Instruction.ALL_VALUES);
      return new Outcome(coroutine.popFrom(startIndex), null, 0);
    } catch (LuaError error) {
      Outcome outcome = describeError(error);
      coroutine.frame = caller;
      coroutine.top = startIndex;
      return outcome;
    }
  }

  /** Runs {@code resumed}, which must be suspended, until it yields or ends. */
  public Outcome resume(Coroutine resumed, Object[] arguments) {
    Coroutine resumer = coroutine;
    meter.checkNesting(NESTING_PER_CALL);
    meter.nesting += NESTING_PER_CALL;
    resumer.status = Coroutine.Status.NORMAL;
    resumed.status = Coroutine.Status.RUNNING;
    activeCoroutines.add(resumed);
    coroutine = resumed;
    try {
      if (resumed.frame.depth == 0) {
        resumed.pushAll(arguments);
        executor.startCall(resumed, 0, Instruction.ALL_VALUES);
      } else {
        executor.finishBuiltin(resumed, arguments);
      }
      executor.runUntil(resumed, resumed.bottomFrame);
      boolean hasYielded = resumed.frame.depth > 0;
      resumed.status = hasYielded ? Coroutine.Status.SUSPENDED : Coroutine.Status.DEAD;
      return new Outcome(
          resumed.popFrom(hasYielded ? resumed.frame.functionIndex + 1 : 0), null, 0);
    } catch (LuaError error) {
      resumed.status = Coroutine.Status.DEAD;
      return describeError(error);
    } finally {
      meter.nesting -= NESTING_PER_CALL;
      resumer.status = Coroutine.Status.RUNNING;
      activeCoroutines.removeLast();
      coroutine = resumer;
    }
  }

  /** Returns the result with which a {@link Builtin} yields its arguments. */
  public Object createYield() {
    if (coroutine.javaCallCount > 0) {
      throw LuaError.ofValue("attempt to yield across metamethod/C-call boundary");
    }
    return Executor.YIELD;
  }

  /** Returns nil in the main program. */
  public Object getRunningCoroutine() {
    return activeCoroutines.size() == 1 ? NIL : coroutine;
  }

  /**
   * Returns {@code message} after the position of the call at {@code level}; 0 is the running one.
   */
  public String addPosition(String message, int level) {
    Frame frame = coroutine.frame;
    for (int remaining = level; remaining > 0 && frame.parent != null; remaining--) {
      meter.countWork(1);
      frame = frame.parent;
    }
    String position = frame.formatPosition();
    meter.countString((long) position.length() + message.length());
    return position + message;
  }

  List<Object> listRoots() {
    List<Object> roots = new ArrayList<>(activeCoroutines);
    roots.addAll(retainedValues);
    return roots;
  }

  private void runCall(Object function, Object[] arguments, int resultCount) {
    meter.checkNesting(NESTING_PER_CALL);
    Coroutine running = coroutine;
    Frame caller = running.frame;
    int functionIndex = running.top;
    running.push(function);
    running.pushAll(arguments);
    meter.nesting += NESTING_PER_CALL;
    running.javaCallCount++;
    try {
      executor.startCall(running, functionIndex, resultCount);
      executor.runUntil(running, caller);
    } finally {
      running.javaCallCount--;
      meter.nesting -= NESTING_PER_CALL;
    }
  }

  /** The frames must still be those at which {@code error} was raised. */
  private Outcome describeError(LuaError error) {
    // Java's unwinding takes microseconds.
    meter.countWork(1 << 10);
    Frame frame = coroutine.frame;
    int level = frame.closure == null ? 1 : 0;
    Instruction instruction =
        (level == 0 || frame.parent == null ? frame : frame.parent).findInstruction();
    return new Outcome(
        Frame.NO_ARGUMENTS,
        error.needsPosition() ? addPosition((String) error.getValue(), level) : error.getValue(),
        instruction == null ? 0 : instruction.getLine());
  }
}
