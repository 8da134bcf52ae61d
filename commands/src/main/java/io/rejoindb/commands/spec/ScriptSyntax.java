package io.rejoindb.commands.spec;

import io.rejoindb.commands.syntax.Arguments;
import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.commands.syntax.Numbers;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** The rules for the words of {@code EVAL script count [key...] [argument...]}. */
public final class ScriptSyntax {
  public static final int FIRST_KEY_INDEX = 3;
  public static final String NO_SCRIPT_MESSAGE = "NOSCRIPT No matching script.";

  private static final Set<String> SOURCE_COMMAND_NAMES =
      Set.of("eval", "eval_ro", "rj.eval", "rj.eval_ro");

  private ScriptSyntax() {}

  /**
   * Returns the number in {@code countWord}, which {@code arguments} must have as many keys for.
   */
  public static int parseKeyCount(byte[] countWord, Arguments arguments) {
    long keyCount = Numbers.requireLong(countWord);
    if (keyCount < 0 || keyCount > arguments.getCount() - FIRST_KEY_INDEX) {
      throw new CommandException(
          "ERR Number of keys can't be "
              + (keyCount < 0 ? "negative" : "greater than number of args"));
    }
    return (int) keyCount;
  }

  /**
   * Throws {@code NOSCRIPT} for {@code EVALSHA}, whose name stays only if its script is unknown. In
   * {@code RJ.ONCE} that leaves the token unused, for the repetition with {@code EVAL}.
   */
  public static void checkScriptIsResolved(String commandName) {
    if (commandName.startsWith("evalsha")) {
      throw new CommandException(NO_SCRIPT_MESSAGE);
    }
  }

  /** Calls {@link #checkScriptIsResolved} for each step of {@code RJ.TXN}. */
  public static void checkStepsAreResolved(byte[][] words) {
    if (mayHaveScript(words)) {
      List<CommandSpec> specs = new ArrayList<>();
      TransactionSyntax.visitStepRanges(
          new Arguments("rj.txn", words), (start, _) -> specs.add(CommandSpecs.find(words[start])));
      specs.stream()
          .filter(Objects::nonNull)
          .forEach(spec -> checkScriptIsResolved(spec.getName()));
    }
  }

  /** Returns whether the first argument of {@code spec} is the source of a script. */
  public static boolean hasSource(CommandSpec spec) {
    return SOURCE_COMMAND_NAMES.contains(spec.getName());
  }

  /** Returns whether a word starts like the name of a script command, which few do. */
  public static boolean mayHaveScript(byte[][] words) {
    for (byte[] word : words) {
      if (Arguments.startsWith(word, "eval")) {
        return true;
      }
    }
    return false;
  }
}
