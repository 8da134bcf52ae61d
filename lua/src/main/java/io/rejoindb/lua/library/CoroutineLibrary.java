package io.rejoindb.lua.library;

import io.rejoindb.lua.runtime.Builtin;
import io.rejoindb.lua.runtime.Call;
import io.rejoindb.lua.runtime.Closure;
import io.rejoindb.lua.runtime.Coroutine;
import io.rejoindb.lua.runtime.Interpreter;
import io.rejoindb.lua.value.LuaError;
import io.rejoindb.lua.value.LuaTable;
import io.rejoindb.lua.value.Values;
import java.util.Locale;

/** The table {@code coroutine}. */
final class CoroutineLibrary {
  private CoroutineLibrary() {}

  static LuaTable createTable() {
    return new LibraryBuilder()
        .addFunction("create", CoroutineLibrary::createCoroutine)
        .addFunction(
            "resume", call -> BaseLibrary.returnOutcome(resume(call, requireCoroutine(call), 2)))
        .addFunction("wrap", CoroutineLibrary::wrapCoroutine)
        .addFunction("yield", call -> call.getInterpreter().createYield())
        .addFunction("running", call -> call.getInterpreter().getRunningCoroutine())
        .addFunction("status", call -> getStatus(requireCoroutine(call)))
        .build();
  }

  private static Coroutine createCoroutine(Call call) {
    call.checkArgument(call.get(1) instanceof Closure, 1, "Lua function expected");
    return Coroutine.create(call.get(1), call.getMeter());
  }

  private static Coroutine requireCoroutine(Call call) {
    call.checkArgument(call.get(1) instanceof Coroutine, 1, "coroutine expected");
    return (Coroutine) call.get(1);
  }

  private static String getStatus(Coroutine coroutine) {
    return coroutine.getStatus().name().toLowerCase(Locale.ROOT);
  }

  private static Interpreter.Outcome resume(Call call, Coroutine coroutine, int firstPosition) {
    return coroutine.getStatus() == Coroutine.Status.SUSPENDED
        ? call.getInterpreter().resume(coroutine, call.getFrom(firstPosition))
        : new Interpreter.Outcome(
            new Object[0], "cannot resume " + getStatus(coroutine) + " coroutine", 0);
  }

  private static Object wrapCoroutine(Call creation) {
    Coroutine coroutine = createCoroutine(creation);
    return new Builtin(
        call -> {
          Interpreter.Outcome outcome = resume(call, coroutine, 1);
          if (outcome.error() == null) {
            return outcome.values();
          }
          String message = Values.toText(outcome.error(), call.getMeter());
          throw message == null ? LuaError.ofValue(outcome.error()) : new LuaError(message);
        },
        coroutine);
  }
}
