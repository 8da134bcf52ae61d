package io.rejoindb.lua.library;

import io.rejoindb.lua.runtime.Call;
import io.rejoindb.lua.runtime.Host;
import io.rejoindb.lua.runtime.Interpreter;
import io.rejoindb.lua.value.LuaError;
import io.rejoindb.lua.value.LuaTable;
import java.util.Map;
import java.util.TreeMap;

/** The read-only global variables of scripts. Thread-safe. */
public final class Sandbox {
  /** {@code os.clock} is derived from the work, so that a run is repeatable. */
  private static final double SECONDS_PER_WORK_UNIT = 3e-9;

  private final LuaTable globals;
  private final LuaTable stringMetatable;

  /** The global variables that differ between runs. */
  private record RunVariables(Map<String, Object> values) {}

  /** {@code hostGlobals} are added to the standard libraries. Their tables must be read-only. */
  public Sandbox(Map<String, Object> hostGlobals) {
    LuaTable strings = StringLibrary.createTable();
    stringMetatable = new LibraryBuilder().addConstant("__index", strings).build();
    LibraryBuilder builder =
        BaseLibrary.createBuilder()
            .addSelf("_G")
            .addConstant("string", strings)
            .addConstant("table", TableLibrary.createTable())
            .addConstant("math", MathLibrary.createTable())
            .addConstant("coroutine", CoroutineLibrary.createTable())
            .addConstant("bit", BitLibrary.createTable())
            .addConstant("struct", StructLibrary.createTable())
            .addConstant("cjson", JsonLibrary.createTable())
            .addConstant("cmsgpack", MessagePackLibrary.createTable())
            .addConstant("os", new LibraryBuilder().addFunction("clock", Sandbox::getClock).build())
            .setMetatable(
                new LibraryBuilder().addFunction("__index", Sandbox::getVariable).build());
    new TreeMap<>(hostGlobals).forEach(builder::addConstant);
    globals = builder.build();
  }

  /** {@code randomSeed} starts the sequence of {@code math.random}. */
  public Interpreter createInterpreter(Host host, long maxMemoryBytes, int randomSeed) {
    Interpreter interpreter = new Interpreter(globals, stringMetatable, host, maxMemoryBytes);
    MathLibrary.setRandomSeed(interpreter, randomSeed);
    return interpreter;
  }

  /** Gives one run further global variables, which it cannot assign. It may be called once. */
  public static void setVariables(Interpreter interpreter, Map<String, Object> variables) {
    interpreter.setState(RunVariables.class, new RunVariables(variables));
    variables.values().forEach(interpreter::retainValue);
  }

  private static Object getVariable(Call call) {
    String name = call.requireString(2);
    RunVariables variables =
        call.getInterpreter().getState(RunVariables.class, () -> new RunVariables(Map.of()));
    Object value = variables.values.get(name);
    if (value == null) {
      throw new LuaError("Script attempted to access nonexistent global variable '" + name + "'");
    }
    return value;
  }

  private static Object getClock(Call call) {
    return (double) call.getInterpreter().getTotalWork() * SECONDS_PER_WORK_UNIT;
  }
}
