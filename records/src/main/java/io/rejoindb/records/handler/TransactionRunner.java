package io.rejoindb.records.handler;

import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.resp.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Runs the commands between {@code MULTI} and {@code EXEC}. */
public final class TransactionRunner {
  private TransactionRunner() {}

  /**
   * Returns an array with the reply or the error that {@code executor} gives each of {@code
   * commands}.
   *
   * @throws CommandException for a limit or a refusal; the caller must roll back all commands
   */
  public static <T> Reply runCommands(
      KeyspaceReader keyspace, List<T> commands, Function<T, Reply> executor) {
    return keyspace.runNested(() -> {
      List<Reply> replies = new ArrayList<>(commands.size());
      for (T command : commands) {
        try {
          replies.add(executor.apply(command));
        } catch (CommandException failure) {
          replies.add(failure.toExecElement());
        }
      }
      return Reply.array(replies);
    });
  }
}
