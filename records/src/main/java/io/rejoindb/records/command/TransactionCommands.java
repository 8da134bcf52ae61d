package io.rejoindb.records.command;

import io.rejoindb.commands.spec.CommandSpecs;
import io.rejoindb.commands.spec.Invocation;
import io.rejoindb.commands.spec.ScriptSyntax;
import io.rejoindb.commands.spec.TransactionSyntax;
import io.rejoindb.commands.syntax.Arguments;
import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.config.AccessRole;
import io.rejoindb.records.handler.CommandHandlers;
import io.rejoindb.records.handler.Replies;
import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.resp.HashSlots;
import io.rejoindb.resp.Reply;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** {@code RJ.TXN} and {@code RJ.ONCE}: the commands that run other commands. */
final class TransactionCommands {
  private final CommandHandlers handlers;

  TransactionCommands(CommandHandlers handlers) {
    this.handlers = handlers;
  }

  void addHandlers() {
    handlers
        .addWrite("rj.txn", (keyspace, arguments) -> executeTxn(keyspace, arguments, false))
        .addRead(
            CommandSpecs.TXN.resolveVariant(AccessRole.READ_ONLY),
            (keyspace, arguments) -> executeTxn(keyspace, arguments, true))
        .addWrite("rj.once", this::executeOnce)
        .addWrite("rj.forget", TransactionCommands::executeForget);
  }

  private static Reply executeForget(KeyspaceWriter keyspace, Arguments arguments) {
    for (int index = TransactionSyntax.TOKEN_INDEX; index < arguments.getCount(); index++) {
      keyspace
          .getTokens()
          .forgetReply(
              TransactionSyntax.parseToken(arguments, index), keyspace.getOwnership()::servesSlot);
    }
    return Reply.OK;
  }

  private Reply executeTxn(KeyspaceReader keyspace, Arguments arguments, boolean isReadOnly) {
    TransactionSyntax.Clauses clauses = TransactionSyntax.parseTransaction(arguments);
    List<Condition> conditions = new ArrayList<>(clauses.conditions().size());
    for (TransactionSyntax.ConditionClause clause : clauses.conditions()) {
      conditions.add(Condition.parse(keyspace, arguments, clause));
    }
    if (isReadOnly && clauses.steps().stream().anyMatch(step -> step.spec().isWrite())) {
      throw new CommandException(
          "NOPERM User readonly has no permissions to run a write in 'rj.txn'");
    }
    for (int conditionIndex = 0; conditionIndex < conditions.size(); conditionIndex++) {
      if (!conditions.get(conditionIndex).isMet(keyspace)) {
        return Reply.array(Replies.ofBoolean(false), Reply.integer(conditionIndex));
      }
    }
    List<Reply> replies = new ArrayList<>(clauses.steps().size());
    try {
      clauses.steps().forEach(step -> replies.add(checkSuccess(executeNested(keyspace, step))));
    } catch (CommandException failure) {
      throw failure.addPrefix("TXNABORT the command at index " + replies.size() + " failed: ");
    }
    return Reply.array(Replies.ofBoolean(true), Reply.array(replies));
  }

  /** A script returns its error instead of throwing it, and keeps its effects. */
  private static Reply checkSuccess(Reply reply) {
    if (reply instanceof Reply.SimpleError(String message)) {
      throw new CommandException(message);
    }
    return reply;
  }

  private Reply executeOnce(KeyspaceWriter keyspace, Arguments arguments) {
    Invocation nested = TransactionSyntax.parseOnce(arguments);
    if (nested.spec().equals(CommandSpecs.TXN)) {
      ScriptSyntax.checkStepsAreResolved(nested.words());
    }
    return TokenRunner.runOnce(
        keyspace,
        arguments.getBytes(TransactionSyntax.TOKEN_INDEX),
        HashSlots.computeSlot(arguments.getKey()),
        computeFingerprint(arguments.getKey(), nested),
        () -> executeNested(keyspace, nested));
  }

  private Reply executeNested(KeyspaceReader keyspace, Invocation nested) {
    return handlers.getCommand(nested.spec()).execute(keyspace, nested.words());
  }

  /** Covers the key and the command, but not the letter case of the command's name. */
  private static long computeFingerprint(byte[] key, Invocation nested) {
    byte[][] words = Arrays.copyOf(nested.words(), nested.words().length);
    words[0] = key;
    return Fingerprints.compute(words) + nested.spec().getName().hashCode();
  }
}
