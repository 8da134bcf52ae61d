package io.rejoindb.commands.spec;

import io.rejoindb.commands.syntax.Arguments;
import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.resp.HashSlots;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Parses the commands that run other commands. Each method throws a {@link CommandException} for
 * malformed arguments, and for a key outside the slot of the first.
 *
 * <pre>
 * RJ.TXN key [IF key condition]... [DO count command [argument...]]...
 * RJ.ONCE key token command [argument...]
 * </pre>
 */
public final class TransactionSyntax {
  public static final int TOKEN_INDEX = 2;

  private static final int MAX_TOKEN_BYTES = 256;

  private TransactionSyntax() {}

  /** The keyword of a condition. */
  public enum ConditionKind {
    EXISTS(0),
    MISSING(0),
    VERSION(1),
    VALUE(2),
    FIELD(3),
    NOFIELD(1);

    private final int operandCount;

    ConditionKind(int operandCount) {
      this.operandCount = operandCount;
    }
  }

  /** An {@code IF} clause, whose operands start at {@code operandIndex} among the arguments. */
  public record ConditionClause(byte[] key, ConditionKind kind, int operandIndex) {}

  /** The {@code IF} and {@code DO} clauses of {@code RJ.TXN}. */
  public record Clauses(List<ConditionClause> conditions, List<Invocation> steps) {}

  public static Clauses parseTransaction(Arguments arguments) {
    return parseTransaction(arguments, key -> checkSlot(arguments, key));
  }

  /** Passes the keys of the clauses to {@code keyVisitor}, instead of checking their slots. */
  public static Clauses parseTransaction(Arguments arguments, Consumer<byte[]> keyVisitor) {
    List<ConditionClause> conditions = new ArrayList<>();
    int index = parseConditions(arguments, keyVisitor, conditions);
    return new Clauses(conditions, parseSteps(arguments, index, keyVisitor));
  }

  /** Passes the word range of each step of {@code RJ.TXN} to {@code visitor}, up to any error. */
  public static void visitStepRanges(Arguments arguments, BiConsumer<Integer, Integer> visitor) {
    try {
      visitStepRanges(arguments, parseConditions(arguments, _ -> {}, new ArrayList<>()), visitor);
    } catch (CommandException _) {
      // The execution reports it.
    }
  }

  /** Returns the index after the last {@code IF} clause. */
  private static int parseConditions(
      Arguments arguments, Consumer<byte[]> keyVisitor, List<ConditionClause> conditions) {
    int index = 2;
    while (index < arguments.getCount() && arguments.isKeyword(index, "IF")) {
      byte[] key = arguments.getBytes(index + 1);
      Arguments.checkKeyLength(key);
      keyVisitor.accept(key);
      ConditionKind kind = parseConditionKind(arguments, index + 2);
      conditions.add(new ConditionClause(key, kind, index + 3));
      index += 3 + kind.operandCount;
    }
    if (index > arguments.getCount()) {
      throw Arguments.createSyntaxError();
    }
    return index;
  }

  /** Returns the command that {@code RJ.ONCE} runs. */
  public static Invocation parseOnce(Arguments arguments) {
    return parseOnce(arguments, key -> checkSlot(arguments, key));
  }

  /** Passes the keys of the command to {@code keyVisitor}, instead of checking their slots. */
  public static Invocation parseOnce(Arguments arguments, Consumer<byte[]> keyVisitor) {
    var _ = parseToken(arguments, TOKEN_INDEX);
    return parseNested(arguments, TOKEN_INDEX + 1, arguments.getCount(), keyVisitor);
  }

  public static byte[] parseToken(Arguments arguments, int index) {
    int tokenLength = arguments.getBytes(index).length;
    if (tokenLength == 0 || tokenLength > MAX_TOKEN_BYTES) {
      throw new CommandException(
          "ERR the token has %d bytes; expected 1 to %d".formatted(tokenLength, MAX_TOKEN_BYTES));
    }
    return arguments.getBytes(index);
  }

  private static ConditionKind parseConditionKind(Arguments arguments, int index) {
    String keyword = arguments.getKeyword(index);
    try {
      return ConditionKind.valueOf(keyword);
    } catch (IllegalArgumentException _) {
      throw new CommandException(
          "ERR unknown condition '%s'; expected EXISTS, MISSING, VERSION, VALUE, FIELD or NOFIELD"
              .formatted(arguments.getText(index)));
    }
  }

  static List<Invocation> parseSteps(
      Arguments arguments, int startIndex, Consumer<byte[]> keyVisitor) {
    List<Invocation> steps = new ArrayList<>();
    visitStepRanges(
        arguments,
        startIndex,
        (start, end) -> steps.add(parseNested(arguments, start, end, keyVisitor)));
    return steps;
  }

  private static void visitStepRanges(
      Arguments arguments, int startIndex, BiConsumer<Integer, Integer> visitor) {
    for (int index = startIndex; index < arguments.getCount(); ) {
      if (!arguments.isKeyword(index, "DO")) {
        throw new CommandException(
            "ERR syntax error at '%s'; expected IF clauses, then DO clauses"
                .formatted(arguments.getText(index)));
      }
      long wordCount = arguments.getLong(index + 1);
      index += 2;
      if (wordCount < 1 || wordCount > arguments.getCount() - index) {
        throw new CommandException(
            "ERR the count of DO is %d, but %d arguments follow"
                .formatted(wordCount, arguments.getCount() - index));
      }
      visitor.accept(index, index + (int) wordCount);
      index += (int) wordCount;
    }
  }

  private static Invocation parseNested(
      Arguments arguments, int startIndex, int endIndex, Consumer<byte[]> keyVisitor) {
    byte[][] words = Arrays.copyOfRange(arguments.words(), startIndex, endIndex);
    CommandSpec spec = CommandSpecs.find(words[0]);
    if (spec != null) {
      spec.checkWords(words);
    }
    if (spec == null || !RouterSyntax.canNest(arguments.commandName(), spec, words)) {
      throw new CommandException(
          "ERR '%s' is not a command that '%s' can run"
              .formatted(arguments.getText(startIndex), arguments.commandName()));
    }
    ScriptSyntax.checkScriptIsResolved(spec.getName());
    spec.visitKeys(words, keyVisitor);
    return new Invocation(spec, words);
  }

  static void checkSlot(Arguments arguments, byte[] key) {
    if (!HashSlots.haveSameSlot(key, arguments.getKey())) {
      throw new CommandException("CROSSSLOT Keys in request don't hash to the same slot");
    }
  }
}
