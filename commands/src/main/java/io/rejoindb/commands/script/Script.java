package io.rejoindb.commands.script;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.lua.compiler.Compiler;
import io.rejoindb.lua.compiler.Prototype;
import io.rejoindb.lua.value.LuaError;
import io.rejoindb.lua.value.Meter;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;

/**
 * A compiled script. It is immutable.
 *
 * @param hasShebang whether its first line declares its flags
 * @param hasNoWrites whether that line has the flag {@code no-writes}
 */
public record Script(Prototype code, boolean hasShebang, boolean hasNoWrites) {
  /** Bounds the time for which a compilation occupies an event loop, to a few milliseconds. */
  public static final int MAX_SOURCE_BYTES = 256 << 10;

  public static final String CHUNK_NAME = "user_script";

  private static final String NO_WRITES = "no-writes";
  private static final String FLAGS_OPTION = "flags=";
  private static final Set<String> FLAGS =
      Set.of(NO_WRITES, "allow-oom", "allow-stale", "no-cluster", "allow-cross-slot-keys");

  /** Throws a {@link CommandException} for an invalid {@code source}. */
  public static Script compile(byte[] source) {
    if (source.length > MAX_SOURCE_BYTES) {
      throw CommandException.ofRequestLimit(
          "ERR the script has %d bytes; the limit is %d"
              .formatted(source.length, MAX_SOURCE_BYTES));
    }
    String text = new String(source, ISO_8859_1);
    boolean hasShebang = text.startsWith("#!");
    int bodyIndex = hasShebang ? text.indexOf('\n') : 0;
    if (bodyIndex < 0) {
      throw new CommandException("ERR Invalid script shebang");
    }
    boolean hasNoWrites =
        hasShebang && parseFlags(text.substring(2, bodyIndex)).contains(NO_WRITES);
    try {
      Prototype code =
          Compiler.compileChunk(text.substring(bodyIndex), CHUNK_NAME, Meter.UNLIMITED);
      return new Script(code, hasShebang, hasNoWrites);
    } catch (LuaError error) {
      throw new CommandException("ERR Error compiling script (new function): " + error.getValue());
    }
  }

  /** Returns the SHA-1 digest of {@code bytes} in lower-case hexadecimal, which names a script. */
  public static String computeDigest(byte[] bytes) {
    try {
      return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-1").digest(bytes));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every Java platform has SHA-1", e);
    }
  }

  private static List<String> parseFlags(String shebang) {
    List<String> words = List.of(shebang.stripTrailing().split("\\s+", -1));
    checkWord(
        words.getFirst().equalsIgnoreCase("lua"),
        "Could not find scripting engine '%s'",
        words.getFirst());
    List<String> flags = new ArrayList<>();
    for (String option : words.subList(1, words.size())) {
      checkWord(option.startsWith(FLAGS_OPTION), "Unknown lua shebang option: %s", option);
      flags.addAll(List.of(option.substring(FLAGS_OPTION.length()).split(",", -1)));
    }
    for (String flag : flags) {
      checkWord(
          flag.isEmpty() || FLAGS.contains(flag), "Unexpected flag in script shebang: %s", flag);
    }
    return flags;
  }

  private static void checkWord(boolean isValid, String message, String word) {
    if (!isValid) {
      throw new CommandException("ERR " + message.replace("%s", "%.128s").formatted(word));
    }
  }
}
