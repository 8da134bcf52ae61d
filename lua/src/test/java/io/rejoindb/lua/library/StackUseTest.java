package io.rejoindb.lua.library;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.lua.compiler.Compiler;
import io.rejoindb.lua.runtime.Closure;
import io.rejoindb.lua.runtime.Host;
import io.rejoindb.lua.value.LimitException;
import io.rejoindb.lua.value.Meter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A stack overflow would end the server, whose threads have 512 KiB. */
class StackUseTest {
  private static final int STACK_BYTES = 384 << 10;
  private static final Sandbox SANDBOX = new Sandbox(Map.of());

  private static final class UnlimitedHost implements Host {
    @Override
    public void countWork(long units) {}

    @Override
    public void reserveMemory(long totalBytes) {}
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "local function f() pcall(f) end f()",
        "local function f() coroutine.wrap(f)() end f()",
        "local function f() ('x'):gsub('.', f) end f()",
        "local function f() table.sort({1, 2}, f) end f()",
        "local t = setmetatable({}, {__concat = function(t, k) return t .. k end}) return t .. 1",
        "string.find(('a'):rep(9999), ('a?'):rep(9999))",
        "cmsgpack.unpack(('\\145'):rep(9999))",
        "cjson.decode(('{\"a\":'):rep(9999))",
        "local t = {} t.a = t cjson.encode(t)",
        "assert(loadstring('return ' .. ('f{a='):rep(999)))",
        "assert(loadstring(('local function f() '):rep(999)))"
      })
  void recursionEndsWellBeforeTheStack(String source) throws InterruptedException {
    List<String> errors = new ArrayList<>();
    // The frames of compiled code are larger than those of the JVM's interpreter.
    Runnable runs = () -> IntStream.range(0, 100).forEach(_ -> errors.add(runForError(source)));
    Thread.ofPlatform().stackSize(STACK_BYTES).start(runs).join();

    assertThat(errors).hasSize(100).allMatch(error -> error.matches(".*(recursion|syntax levels)"));
  }

  private static String runForError(String source) {
    Closure script = new Closure(Compiler.compileChunk(source, "test", Meter.UNLIMITED));
    try {
      return String.valueOf(
          SANDBOX.createInterpreter(new UnlimitedHost(), 1 << 24, 0).callProtected(script).error());
    } catch (LimitException limit) {
      return limit.getMessage();
    }
  }
}
