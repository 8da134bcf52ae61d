package io.rejoindb.client;

import io.rejoindb.resp.Reply;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The result of a {@link Transaction}: its commands' results, or the condition that failed. */
public final class TransactionResult {
  private final List<Command<?>> commands;
  private final List<Reply> replies;
  private final @Nullable Condition failedCondition;

  TransactionResult(List<Condition> conditions, List<Command<?>> commands, Reply reply) {
    List<Reply> fields = Replies.toList(reply);
    boolean isApplied = Replies.toBoolean(fields.get(0));
    this.commands = commands;
    this.replies = isApplied ? Replies.toList(fields.get(1)) : List.of();
    this.failedCondition = isApplied ? null : conditions.get((int) Replies.toLong(fields.get(1)));
  }

  /** Returns whether every condition held, and so every command ran. */
  public boolean isApplied() {
    return failedCondition == null;
  }

  /** Returns the first condition that did not hold: the instance that was required. */
  public Optional<Condition> getFailedCondition() {
    return Optional.ofNullable(failedCondition);
  }

  /** Returns the result of {@code command}, an instance that was added to the transaction. */
  public <T> T getResult(Command<T> command) {
    int index = commands.lastIndexOf(command);
    if (index < 0) {
      throw new IllegalArgumentException(command + " is not part of this transaction");
    }
    if (!isApplied()) {
      throw new IllegalStateException(command + " did not run because a condition failed");
    }
    return command.decoder.apply(replies.get(index));
  }
}
