package io.rejoindb.records.command;

import io.rejoindb.records.command.Command.KeyPositions;
import io.rejoindb.records.keyspace.CommandException;
import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.records.keyspace.TokenResult;
import io.rejoindb.records.keyspace.TokenTable;
import io.rejoindb.resp.HashSlots;
import io.rejoindb.resp.Reply;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;

/** {@code RJ.TXN} and {@code RJ.ONCE}: the commands that run other commands. */
final class TransactionCommands {
  static final String ONCE = "rj.once";
  static final int ONCE_COMMAND_INDEX = 3;

  private static final String TXN = "rj.txn";
  private static final int MAX_TOKEN_BYTES = 256;

  /** {@code RJ.TXN} as a read, which refuses every step that is a write. It is in no table. */
  static final Command READ_ONLY_TXN =
      new CommandGroup("record")
          .addRead(
              TXN,
              -2,
              KeyPositions.FIRST,
              (keyspace, arguments) -> executeTxn(keyspace, arguments, true))
          .getCommands()
          .getFirst();

  private TransactionCommands() {}

  /** A command within another, whose arguments have been checked. */
  private record NestedCommand(Command command, byte[][] words) {
    Reply execute(KeyspaceReader keyspace) {
      return command.execute(keyspace, words);
    }
  }

  static List<Command> createCommands() {
    return new CommandGroup("record")
        .addWrite(
            TXN,
            -2,
            KeyPositions.FIRST,
            (keyspace, arguments) -> executeTxn(keyspace, arguments, false))
        .addWrite(ONCE, -4, KeyPositions.FIRST, TransactionCommands::executeOnce)
        .getCommands();
  }

  private static Reply executeTxn(
      KeyspaceReader keyspace, Arguments arguments, boolean isReadOnly) {
    List<Condition> conditions = new ArrayList<>();
    int index = 2;
    while (index < arguments.getCount() && arguments.getKeyword(index).equals("IF")) {
      Arguments.checkKeyLength(arguments.getBytes(index + 1));
      checkSlot(arguments, arguments.getBytes(index + 1));
      conditions.add(Condition.parse(keyspace, arguments, index + 1));
      index = conditions.getLast().endIndex();
    }
    List<NestedCommand> commands = parseSteps(arguments, index);
    if (isReadOnly && commands.stream().anyMatch(nested -> nested.command.isWrite())) {
      throw new CommandException(
          "NOPERM User readonly has no permissions to run a write in 'rj.txn'");
    }
    for (int conditionIndex = 0; conditionIndex < conditions.size(); conditionIndex++) {
      if (!conditions.get(conditionIndex).isMet(keyspace)) {
        return Reply.array(Replies.ofBoolean(false), Reply.integer(conditionIndex));
      }
    }
    List<Reply> replies = new ArrayList<>(commands.size());
    try {
      commands.forEach(command -> replies.add(command.execute(keyspace)));
    } catch (CommandException failure) {
      throw new CommandException(
          "TXNABORT the command at index " + replies.size() + " failed: " + failure.getMessage());
    }
    return Reply.array(Replies.ofBoolean(true), Reply.array(replies));
  }

  private static List<NestedCommand> parseSteps(Arguments arguments, int startIndex) {
    List<NestedCommand> commands = new ArrayList<>();
    for (int index = startIndex; index < arguments.getCount(); ) {
      if (!arguments.getKeyword(index).equals("DO")) {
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
      commands.add(parseNested(arguments, index, index + (int) wordCount));
      index += (int) wordCount;
    }
    return commands;
  }

  private static Reply executeOnce(KeyspaceWriter keyspace, Arguments arguments) {
    byte[] token = arguments.getBytes(2);
    if (token.length == 0 || token.length > MAX_TOKEN_BYTES) {
      throw new CommandException(
          "ERR the token has %d bytes; expected 1 to %d".formatted(token.length, MAX_TOKEN_BYTES));
    }
    NestedCommand nested = parseNested(arguments, ONCE_COMMAND_INDEX, arguments.getCount());
    long fingerprint = computeFingerprint(arguments.getKey(), nested);
    TokenTable tokens = keyspace.getTokens();
    List<TokenResult> earlierResults = tokens.findResults(token);
    if (!earlierResults.isEmpty()) {
      TokenResult earlier =
          earlierResults.stream()
              .filter(candidate -> candidate.fingerprint() == fingerprint)
              .findFirst()
              .orElseThrow(() ->
                  new CommandException("TOKENREUSED the token was used with other arguments"));
      return keyspace.loadStoredReply(earlier);
    }
    tokens.checkCapacity();
    int slot = keyspace.getStoredSlot(HashSlots.computeSlot(arguments.getKey()));
    UnaryOperator<Reply> storeReply =
        reply -> {
          TokenResult result = TokenResult.of(slot, fingerprint, reply);
          keyspace.countWrittenBytes(result.encodedReply().length);
          tokens.addResult(token, result);
          return reply;
        };
    try {
      return keyspace.runAtomically(
          () -> storeReply.apply(keyspace.runWithoutStreaming(() -> nested.execute(keyspace))));
    } catch (CommandException failure) {
      // The read limit must not replace the error after it has been stored.
      return storeReply.apply(keyspace.runCommand(true, failure::toReply));
    }
  }

  /** Covers the key and the command, but not the letter case of the command's name. */
  private static long computeFingerprint(byte[] key, NestedCommand nested) {
    byte[][] words = nested.words.clone();
    words[0] = key;
    return Fingerprints.compute(words) + nested.command.getName().hashCode();
  }

  private static NestedCommand parseNested(Arguments arguments, int startIndex, int endIndex) {
    byte[][] words = Arrays.copyOfRange(arguments.words(), startIndex, endIndex);
    Command command = CommandTable.find(words[0]);
    if (command != null) {
      command.checkArguments(words);
    }
    if (command == null
        || command.getKeyPositions().first() == 0
        || command.getName().equals(ONCE)
        || command.getName().equals(arguments.commandName())) {
      throw new CommandException(
          "ERR '%s' is not a command that '%s' can run"
              .formatted(arguments.getText(startIndex), arguments.commandName()));
    }
    KeyPositions keys = command.getKeyPositions();
    int lastIndex = command.findLastKeyIndex(words);
    for (int index = keys.first(); index <= lastIndex; index += keys.step()) {
      checkSlot(arguments, words[index]);
    }
    return new NestedCommand(command, words);
  }

  private static void checkSlot(Arguments arguments, byte[] key) {
    if (!Arrays.equals(key, arguments.getKey())
        && HashSlots.computeSlot(key) != HashSlots.computeSlot(arguments.getKey())) {
      throw new CommandException("CROSSSLOT Keys in request don't hash to the same slot");
    }
  }
}
