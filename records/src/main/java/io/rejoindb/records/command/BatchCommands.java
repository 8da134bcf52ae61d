package io.rejoindb.records.command;

import io.rejoindb.commands.reply.ReplySizes;
import io.rejoindb.commands.spec.DataGrowth;
import io.rejoindb.commands.spec.Invocation;
import io.rejoindb.commands.spec.RouterSyntax;
import io.rejoindb.commands.syntax.Arguments;
import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.config.AccessRole;
import io.rejoindb.records.handler.CommandHandlers;
import io.rejoindb.records.handler.TransactionRunner;
import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.records.keyspace.WatchStamps;
import io.rejoindb.resp.Reply;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * {@code RJ.BATCH}, {@code RJ.EXEC} and {@code RJ.WATCH}: a pipeline, a transaction and its watched
 * keys as single commands, which need no state in the connection and so can be resent anywhere.
 */
final class BatchCommands {
  /** A batch ends once its replies have this size, which bounds what its token stores. */
  static final int MAX_REPLY_BYTES = 64 << 10;

  /** It also ends after reading or writing this much, so that each command has its own limits. */
  private static final int MAX_DATA_BYTES = 512 << 10;

  /** And after this much work, which takes about 0.1 s, so that it meets its router's timeout. */
  private static final int MAX_WORK_BYTES = 64 << 20;

  private final CommandHandlers handlers;

  BatchCommands(CommandHandlers handlers) {
    this.handlers = handlers;
  }

  void addHandlers() {
    handlers
        .addWrite("rj.batch", this::executeWriteBatch)
        .addRead("rj.batch_ro", this::executeReadBatch)
        .addWrite("rj.exec", (keyspace, arguments) -> executeExec(keyspace, arguments, false))
        .addRead("rj.exec_ro", (keyspace, arguments) -> executeExec(keyspace, arguments, true))
        .addRead("rj.watch", BatchCommands::executeWatch);
  }

  private Reply executeReadBatch(KeyspaceReader keyspace, Arguments arguments) {
    List<Invocation> steps = RouterSyntax.parseBatch(arguments);
    checkReadsOnly(steps, arguments);
    long startWorkBytes = keyspace.getRows().getWorkBytes();
    List<Reply> replies = new ArrayList<>(steps.size());
    for (Invocation step : steps) {
      try {
        replies.add(executeCommand(keyspace, step));
      } catch (CommandException failure) {
        if (mustEndBatch(failure, replies.isEmpty())) {
          break;
        }
        replies.add(failure.toReply());
      }
      if (isBatchFull(keyspace, startWorkBytes)) {
        break;
      }
    }
    return Reply.array(replies);
  }

  private Reply executeWriteBatch(KeyspaceWriter keyspace, Arguments arguments) {
    List<Invocation> steps = RouterSyntax.parseBatch(arguments);
    List<Reply> replies = new ArrayList<>(steps.size());
    long startWorkBytes = keyspace.getRows().getWorkBytes();
    long replyBytes = 0;
    for (Invocation step : steps) {
      if (keyspace.isSpaceShort()
          && !replies.isEmpty()
          && DataGrowth.mayStepAddData(step.words())) {
        break;
      }
      Reply reply = tryExecuteInBatch(keyspace, step, replies.isEmpty());
      if (reply == null) {
        break;
      }
      replies.add(reply);
      replyBytes += ReplySizes.estimateHeapBytes(reply);
      if (replyBytes >= MAX_REPLY_BYTES
          || keyspace.getWrittenBytes() >= MAX_DATA_BYTES
          || isBatchFull(keyspace, startWorkBytes)) {
        break;
      }
    }
    return Reply.array(replies);
  }

  private static boolean isBatchFull(KeyspaceReader keyspace, long startWorkBytes) {
    return keyspace.getReadBytes() >= MAX_DATA_BYTES
        || keyspace.getRows().getWorkBytes() - startWorkBytes >= MAX_WORK_BYTES;
  }

  /**
   * Returns null if {@code step} had no effect and must start the next batch. A reply that the
   * token cannot store must fail no other command.
   */
  private @Nullable Reply tryExecuteInBatch(
      KeyspaceWriter keyspace, Invocation step, boolean isFirst) {
    keyspace.beginTransaction();
    try {
      return keyspace.runAtomically(() -> {
        if (isFirst) {
          return executeCommand(keyspace, step);
        }
        int earlierRowCount = keyspace.getRemoteRows().getRequiredRows().size();
        Reply reply = keyspace.runNested(() -> executeCommand(keyspace, step));
        keyspace.getRemoteRows().checkLaterStep(earlierRowCount);
        if (ReplySizes.estimateHeapBytes(reply) >= MAX_REPLY_BYTES) {
          throw CommandException.ofRefusal("the reply is too large for this batch");
        }
        return reply;
      });
    } catch (CommandException failure) {
      return mustEndBatch(failure, isFirst) ? null : failure.toReply();
    }
  }

  /**
   * Returns whether the batch ends before the command with {@code failure}: no later command may
   * pass a refusal, and earlier ones may have used up a limit. Throws the refusal of the first
   * command.
   */
  private static boolean mustEndBatch(CommandException failure, boolean isFirst) {
    if (isFirst && failure.getKind() == CommandException.Kind.REFUSAL) {
      throw failure;
    }
    return !isFirst && failure.endsRequest();
  }

  private Reply executeExec(KeyspaceReader keyspace, Arguments arguments, boolean isReadOnly) {
    RouterSyntax.ExecClauses clauses = RouterSyntax.parseExec(arguments);
    if (isReadOnly) {
      checkReadsOnly(clauses.steps(), arguments);
    }
    for (RouterSyntax.WatchClause watch : clauses.watches()) {
      if (!Arrays.equals(WatchStamps.computeStamp(keyspace, watch.key()), watch.stamp())) {
        return Reply.NULL_ARRAY;
      }
    }
    return TransactionRunner.runCommands(
        keyspace, clauses.steps(), step -> executeCommand(keyspace, step));
  }

  private static Reply executeWatch(KeyspaceReader keyspace, Arguments arguments) {
    WatchStamps.checkFormat(keyspace);
    return Reply.array(
        arguments.getWordsFrom(1).stream()
            .map(key -> Reply.bulk(WatchStamps.computeStamp(keyspace, key)))
            .toList());
  }

  private Reply executeCommand(KeyspaceReader keyspace, Invocation step) {
    return handlers.getCommand(step.spec()).execute(keyspace, step.words());
  }

  /** Lets {@code RJ.TXN} pass in its variant that refuses writes. */
  private static void checkReadsOnly(List<Invocation> steps, Arguments arguments) {
    steps.replaceAll(
        step -> new Invocation(step.spec().resolveVariant(AccessRole.READ_ONLY), step.words()));
    for (Invocation step : steps) {
      if (step.spec().isWrite()) {
        throw new CommandException(
            "ERR '%s' cannot run the write '%s'".formatted(arguments.commandName(), step.spec()));
      }
    }
  }
}
