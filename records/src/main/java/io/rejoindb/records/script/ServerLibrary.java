package io.rejoindb.records.script;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.rejoindb.commands.script.Script;
import io.rejoindb.commands.spec.CommandSpec;
import io.rejoindb.commands.spec.CommandSpecs;
import io.rejoindb.lua.library.LibraryBuilder;
import io.rejoindb.lua.runtime.Builtin;
import io.rejoindb.lua.runtime.Call;
import io.rejoindb.lua.value.LuaError;
import io.rejoindb.lua.value.LuaTable;
import io.rejoindb.lua.value.Values;
import io.rejoindb.resp.Doubles;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.RespVersion;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The table that scripts know as {@code redis} and as {@code server}. */
final class ServerLibrary {
  /** Covers the checks and the conversions of a command. */
  private static final int COMMAND_WORK = 128;

  private static final List<String> LOG_LEVELS = List.of("DEBUG", "VERBOSE", "NOTICE", "WARNING");
  private static final double REPLICATE_ALL = 3;

  private ServerLibrary() {}

  static LuaTable createTable() {
    LibraryBuilder builder =
        new LibraryBuilder()
            .addFunction("call", call -> callCommand(call, true))
            .addFunction("pcall", call -> callCommand(call, false))
            .addFunction("error_reply", call -> createReplyTable(call, true))
            .addFunction("status_reply", call -> createReplyTable(call, false))
            .addFunction("sha1hex", ServerLibrary::computeDigest)
            .addFunction("setresp", ServerLibrary::setVersion)
            .addFunction("log", ServerLibrary::checkLogMessage)
            .addFunction("acl_check_cmd", ServerLibrary::checkPermission)
            .addFunction("set_repl", ServerLibrary::checkReplication)
            .addFunction("replicate_commands", _ -> true)
            .addFunction("breakpoint", _ -> false)
            .addFunction("debug", _ -> Builtin.NO_VALUES)
            .addConstant("REPL_NONE", 0.0)
            .addConstant("REPL_AOF", 1.0)
            .addConstant("REPL_SLAVE", 2.0)
            .addConstant("REPL_REPLICA", 2.0)
            .addConstant("REPL_ALL", REPLICATE_ALL)
            .addConstant("REDIS_VERSION", "7.2.4")
            .addConstant("REDIS_VERSION_NUM", (double) 0x07_02_04);
    LOG_LEVELS.forEach(
        level -> builder.addConstant("LOG_" + level, (double) LOG_LEVELS.indexOf(level)));
    return builder.build();
  }

  private static ScriptRun getRun(Call call) {
    return call.getInterpreter().getState(ScriptRun.class);
  }

  private static Object callCommand(Call call, boolean raisesError) {
    call.getMeter().countWork(COMMAND_WORK);
    byte[][] words = encodeWords(call);
    Reply reply;
    if (words == null || words.length == 0) {
      reply =
          Reply.error(
              words == null
                  ? "ERR Command arguments must be strings or integers"
                  : "ERR Please specify at least one argument for this call");
    } else {
      reply = getRun(call).caller.callCommand(words);
      // The command's own work counts against the script's limit.
      call.getInterpreter().reportWork();
    }
    Object value = new ReplyConverter(call.getMeter(), getRun(call).version).convertReply(reply);
    if (raisesError && reply instanceof Reply.SimpleError) {
      throw LuaError.ofValue(value);
    }
    return value;
  }

  /** Returns null if an argument is neither a string nor a number. */
  private static byte @Nullable [][] encodeWords(Call call) {
    byte[][] words = new byte[call.getCount()][];
    for (int index = 0; index < words.length; index++) {
      Object argument = call.get(index + 1);
      if (argument instanceof Double number) {
        argument = number.isNaN() ? "nan" : Doubles.formatDouble(number + 0.0);
      }
      if (!(argument instanceof String text)) {
        return null;
      }
      call.getMeter().countString(text.length());
      words[index] = text.getBytes(ISO_8859_1);
    }
    return words;
  }

  private static LuaTable createErrorTable(Call call, String message) {
    return new LuaTable(call.getMeter()).put("err", message);
  }

  private static void require(Call call, boolean condition, String message) {
    if (!condition) {
      throw LuaError.ofValue(createErrorTable(call, "ERR " + message));
    }
  }

  private static Object createReplyTable(Call call, boolean isError) {
    if (call.getCount() != 1 || !(call.get(1) instanceof String text)) {
      return createErrorTable(call, "ERR wrong number or type of arguments");
    }
    if (!isError) {
      return new LuaTable(call.getMeter()).put("ok", text);
    }
    call.getMeter().countString(2L * text.length());
    String message = text.substring(text.startsWith("-") ? 1 : 0);
    int codeLength = message.indexOf(' ') + 1;
    if (codeLength == 0) {
      return createErrorTable(call, "ERR " + message);
    }
    int startIndex = codeLength;
    int endIndex = message.length();
    while (startIndex < endIndex && "\r\n".indexOf(message.charAt(startIndex)) >= 0) {
      startIndex++;
    }
    while (startIndex < endIndex && "\r\n".indexOf(message.charAt(endIndex - 1)) >= 0) {
      endIndex--;
    }
    return createErrorTable(
        call, message.substring(0, codeLength) + message.substring(startIndex, endIndex));
  }

  private static Object computeDigest(Call call) {
    require(call, call.getCount() == 1, "wrong number of arguments");
    String text = requireNonNullElse(Values.toText(call.get(1), call.getMeter()), "");
    call.getMeter().countString(text.length());
    call.getMeter().countWork((long) COMMAND_WORK + text.length());
    return Script.computeDigest(text.getBytes(ISO_8859_1));
  }

  private static Object setVersion(Call call) {
    require(call, call.getCount() == 1, "server.setresp() requires one argument.");
    double number = requireNonNullElse(Values.toNumber(call.get(1), call.getMeter()), 0.0);
    require(call, number == 2 || number == 3, "RESP version must be 2 or 3.");
    getRun(call).version = number == 2 ? RespVersion.RESP2 : RespVersion.RESP3;
    return Builtin.NO_VALUES;
  }

  /** The message is dropped: a script may run several times, and without taking effect. */
  private static Object checkLogMessage(Call call) {
    require(call, call.getCount() >= 2, "server.log() requires two arguments or more.");
    require(
        call,
        Values.toNumber(call.get(1), call.getMeter()) != null,
        "First argument must be a number (log level).");
    int level = call.requireInt(1);
    require(call, level >= 0 && level < LOG_LEVELS.size(), "Invalid log level.");
    return Builtin.NO_VALUES;
  }

  private static Object checkPermission(Call call) {
    require(call, call.getCount() > 0, "Please specify at least one argument for this call");
    call.getMeter().countString(call.requireString(1).length());
    CommandSpec spec = CommandSpecs.find(call.requireString(1).getBytes(ISO_8859_1));
    require(call, spec != null, "Invalid command passed to server.acl_check_cmd()");
    return getRun(call).caller.isPermitted(requireNonNull(spec));
  }

  private static Object checkReplication(Call call) {
    require(call, call.getCount() == 1, "server.set_repl() requires one argument.");
    require(
        call,
        call.get(1).equals(REPLICATE_ALL),
        "Invalid replication flags. Every write is replicated, so only REPL_ALL is supported.");
    return Builtin.NO_VALUES;
  }
}
