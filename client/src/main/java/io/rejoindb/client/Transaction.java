package io.rejoindb.client;

import io.rejoindb.resp.CommandTraits;
import java.util.ArrayList;
import java.util.List;

/**
 * Builds conditions and commands on one partition into one atomic command. If a condition does not
 * hold or a command fails, nothing changes.
 */
public final class Transaction {
  private final List<Condition> conditions = new ArrayList<>();
  private final List<Command<?>> commands = new ArrayList<>();

  /** Adds a condition. All conditions are evaluated before any command. */
  public Transaction require(Condition condition) {
    conditions.add(condition);
    return this;
  }

  /**
   * Adds a command, which sees the effects of earlier ones. Set a token or timeout on the result of
   * {@link #build}, not on {@code command}.
   */
  public Transaction add(Command<?> command) {
    if (command.token != null || command.timeout != null) {
      throw new IllegalArgumentException(
          command + " has its own token or timeout; set these on the whole transaction");
    }
    commands.add(command);
    return this;
  }

  /** Returns the {@code RJ.TXN} command. */
  public Command<TransactionResult> build() {
    if (commands.isEmpty()) {
      throw new IllegalStateException("a transaction needs at least one command");
    }
    Arguments arguments = new Arguments("RJ.TXN").add(selectKey());
    conditions.forEach(condition -> arguments.add("IF").addAll(condition.arguments));
    commands.forEach(
        command -> arguments.add("DO").add(command.arguments.length).addAll(command.arguments));
    boolean isReadOnly = commands.stream().allMatch(command -> command.kind == Command.Kind.READ);
    List<Condition> builtConditions = List.copyOf(conditions);
    List<Command<?>> builtCommands = List.copyOf(commands);
    return Command.create(
        isReadOnly ? Command.Kind.READ : Command.Kind.EXACTLY_ONCE_WRITE,
        reply -> new TransactionResult(builtConditions, builtCommands, reply),
        arguments.toArray());
  }

  /** A script without keys and a {@code PUBLISH} fit into a transaction on any slot. */
  private byte[] selectKey() {
    for (Command<?> command : commands) {
      byte[] key = CommandTraits.findFirstKey(command.arguments);
      if (key != null) {
        return key;
      }
    }
    return conditions.isEmpty() ? commands.get(0).getKey() : conditions.get(0).arguments[0];
  }
}
