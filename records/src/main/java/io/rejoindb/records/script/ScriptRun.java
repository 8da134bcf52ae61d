package io.rejoindb.records.script;

import static io.rejoindb.lua.value.Values.NIL;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.rejoindb.commands.script.Script;
import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.lua.library.Sandbox;
import io.rejoindb.lua.runtime.Closure;
import io.rejoindb.lua.runtime.Host;
import io.rejoindb.lua.runtime.Interpreter;
import io.rejoindb.lua.value.LimitException;
import io.rejoindb.lua.value.LuaTable;
import io.rejoindb.lua.value.Values;
import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.records.row.RecordLimits;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.RespVersion;
import java.util.List;
import java.util.Map;

/** One execution of a script, and its limits. */
final class ScriptRun implements Host {
  /** The limit on the interpreter's own work, which takes one to three seconds. */
  private static final long MAX_INTERPRETER_WORK_BYTES = 512 << 20;

  /**
   * The limit with the script's commands; see {@code MeteredRows}. BullMQ deletes a queue's whole
   * history in one script, at about 8 KiB for each job.
   */
  private static final long MAX_TOTAL_WORK_BYTES = 2L << 30;

  private static final long MAX_MEMORY_BYTES = Math.min(64 << 20, RecordLimits.MAX_HELD_BYTES / 2);
  private static final Sandbox SANDBOX = createSandbox();

  final CommandCaller caller;

  /** The protocol in which the script sees the replies of its commands. */
  RespVersion version = RespVersion.RESP2;

  private final KeyspaceReader keyspace;
  private final Interpreter interpreter;
  private final long startWorkBytes;

  ScriptRun(KeyspaceReader keyspace, CommandCaller caller, int randomSeed) {
    this.keyspace = keyspace;
    this.caller = caller;
    startWorkBytes = keyspace.getRows().getWorkBytes();
    interpreter = SANDBOX.createInterpreter(this, MAX_MEMORY_BYTES, randomSeed);
    interpreter.setState(ScriptRun.class, this);
  }

  private static Sandbox createSandbox() {
    LuaTable server = ServerLibrary.createTable();
    return new Sandbox(Map.of("redis", server, "server", server));
  }

  /**
   * Returns the script's reply. As in Valkey, an error of the script is such a reply, and keeps the
   * earlier effects.
   *
   * @throws CommandException if the script exceeds a limit, so that its effects are rolled back
   */
  Reply execute(Script script, List<byte[]> keys, List<byte[]> arguments) {
    try {
      Sandbox.setVariables(
          interpreter, Map.of("KEYS", createList(keys), "ARGV", createList(arguments)));
      Interpreter.Outcome outcome = interpreter.callProtected(new Closure(script.code()));
      Object result = outcome.values().length == 0 ? NIL : outcome.values()[0];
      interpreter.retainValue(result);
      Reply reply =
          outcome.error() != null
              ? createErrorReply(outcome.error(), outcome.errorLine())
              : new ResultConverter(interpreter.getMeter(), version).convertValue(result, 0);
      interpreter.reportWork();
      return reply;
    } catch (LimitException limit) {
      throw CommandException.ofRequestLimit(
          "ERR " + limit.getMessage() + "; it has changed nothing");
    }
  }

  @Override
  public void countWork(long units) {
    keyspace.countWork(units);
    long meteredBytes = keyspace.getRows().getWorkBytes() - startWorkBytes;
    if (meteredBytes > MAX_TOTAL_WORK_BYTES
        || interpreter.getTotalWork() > MAX_INTERPRETER_WORK_BYTES) {
      throw new LimitException("the script exceeds the limit on execution time");
    }
  }

  @Override
  public void reserveMemory(long totalBytes) {
    keyspace.reserveMemory(totalBytes);
  }

  private LuaTable createList(List<byte[]> words) {
    LuaTable list = new LuaTable(interpreter.getMeter());
    for (byte[] word : words) {
      interpreter.getMeter().countString(word.length);
      list.setItem(list.getLength() + 1, new String(word, ISO_8859_1));
    }
    return list;
  }

  private Reply createErrorReply(Object error, int line) {
    String message;
    if (error instanceof LuaTable table) {
      message = table.get("err") instanceof String text ? text : "ERR unknown error";
    } else {
      String text = Values.toText(error, interpreter.getMeter());
      message =
          "ERR "
              + (text != null
                  ? text
                  : error instanceof Boolean ? error : Values.getTypeName(error));
    }
    return ResultConverter.createError(
        message + " script: on @" + Script.CHUNK_NAME + ":" + line + ".");
  }
}
