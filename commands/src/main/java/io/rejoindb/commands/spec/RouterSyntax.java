package io.rejoindb.commands.spec;

import io.rejoindb.commands.syntax.Arguments;
import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.commands.syntax.Numbers;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Parses the commands in which a router sends what a client has pipelined or queued, with the
 * errors of {@link TransactionSyntax}.
 *
 * <pre>
 * RJ.BATCH key [DO count command [argument...]]...
 * RJ.EXEC key [SOURCE script]... [WATCH key stamp]... [DO count command [argument...]]...
 * </pre>
 */
public final class RouterSyntax {
  private RouterSyntax() {}

  /** A {@code WATCH} clause, with a stamp from {@code RJ.WATCH}. */
  @SuppressWarnings("ArrayRecordComponent") // Records of this type are never compared.
  public record WatchClause(byte[] key, byte[] stamp) {}

  /** The clauses of {@code RJ.EXEC}. */
  public record ExecClauses(List<WatchClause> watches, List<Invocation> steps) {}

  public static List<Invocation> parseBatch(Arguments arguments) {
    return TransactionSyntax.parseSteps(arguments, 2, createSlotCheck(arguments));
  }

  public static ExecClauses parseExec(Arguments arguments) {
    Consumer<byte[]> slotCheck = createSlotCheck(arguments);
    List<WatchClause> watches = new ArrayList<>();
    List<byte[]> sources = new ArrayList<>();
    int index = 2;
    for (; index < arguments.getCount() && arguments.isKeyword(index, "SOURCE"); index += 2) {
      sources.add(arguments.getBytes(index + 1));
    }
    for (;
        index < arguments.getCount() && arguments.getKeyword(index).equals("WATCH");
        index += 3) {
      byte[] key = arguments.getBytes(index + 1);
      Arguments.checkKeyLength(key);
      slotCheck.accept(key);
      watches.add(new WatchClause(key, arguments.getBytes(index + 2)));
    }
    List<Invocation> steps = TransactionSyntax.parseSteps(arguments, index, slotCheck);
    if (!sources.isEmpty()) {
      steps.forEach(step -> resolveSource(step, sources));
    }
    return new ExecClauses(watches, steps);
  }

  /** With {@code SOURCE} clauses, each script has the index of one in place of its source. */
  private static void resolveSource(Invocation step, List<byte[]> sources) {
    if (ScriptSyntax.hasSource(step.spec())) {
      long sourceIndex = Numbers.requireLong(step.words()[1]);
      if (sourceIndex < 0 || sourceIndex >= sources.size()) {
        throw new CommandException(
            "ERR the index of SOURCE is %d; expected 0 to %d"
                .formatted(sourceIndex, sources.size() - 1));
      }
      step.words()[1] = sources.get((int) sourceIndex);
    }
  }

  /**
   * Returns whether the command {@code parentName} may run {@code words}. The deepest nesting is
   * {@code RJ.ONCE}, {@code RJ.BATCH}, {@code RJ.EXEC}, {@code RJ.ONCE}, {@code RJ.TXN}.
   */
  static boolean canNest(String parentName, CommandSpec spec, byte[][] words) {
    if (!spec.hasKeys() || spec.hasFlag(CommandFlag.NO_NESTING)) {
      return spec.equals(CommandSpecs.ONCE)
          && isBatchOrExec(parentName)
          && !runsRouterCommand(words);
    }
    if (!spec.hasFlag(CommandFlag.ROUTER_ONLY)) {
      return !spec.getName().equals(parentName);
    }
    return parentName.equals("rj.once") || (isBatch(parentName) && !isBatch(spec.getName()));
  }

  private static boolean runsRouterCommand(byte[][] onceWords) {
    CommandSpec nested = CommandSpecs.find(onceWords[TransactionSyntax.TOKEN_INDEX + 1]);
    return nested != null && nested.hasFlag(CommandFlag.ROUTER_ONLY);
  }

  private static boolean isBatchOrExec(String name) {
    return isBatch(name) || name.startsWith("rj.exec");
  }

  private static boolean isBatch(String name) {
    return name.startsWith("rj.batch");
  }

  private static Consumer<byte[]> createSlotCheck(Arguments arguments) {
    return key -> TransactionSyntax.checkSlot(arguments, key);
  }
}
