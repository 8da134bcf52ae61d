package io.rejoindb.records.handler;

import static io.rejoindb.consensus.model.Invariants.checkInvariant;
import static java.util.Objects.requireNonNull;

import io.rejoindb.commands.spec.CommandSpec;
import io.rejoindb.commands.spec.CommandSpecs;
import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import java.util.HashMap;
import java.util.Map;

/** Collects the handlers of the commands in {@link CommandSpecs}. */
public final class CommandHandlers {
  private final Map<CommandSpec, Command> commands = new HashMap<>();

  public CommandHandlers addRead(String name, Command.Handler<KeyspaceReader> handler) {
    return addRead(CommandSpecs.get(name), handler);
  }

  public CommandHandlers addRead(CommandSpec spec, Command.Handler<KeyspaceReader> handler) {
    checkInvariant(!spec.isWrite(), "only a read has the handler of a read", spec);
    return addCommand(
        spec,
        (keyspace, arguments) ->
            keyspace.runCommand(false, () -> handler.execute(keyspace, arguments)));
  }

  /** Adds a write, whose effects are rolled back if {@code handler} throws. */
  public CommandHandlers addWrite(String name, Command.Handler<KeyspaceWriter> handler) {
    CommandSpec spec = CommandSpecs.get(name);
    checkInvariant(spec.isWrite(), "only a write has the handler of a write", spec);
    return addCommand(
        spec,
        (keyspace, arguments) -> {
          KeyspaceWriter writer = (KeyspaceWriter) keyspace;
          return writer.runAtomically(
              () -> writer.runCommand(true, () -> handler.execute(writer, arguments)));
        });
  }

  /** Returns the command with {@code spec}, which must have a handler. */
  public Command getCommand(CommandSpec spec) {
    return requireNonNull(commands.get(spec), spec.getName());
  }

  private CommandHandlers addCommand(CommandSpec spec, Command.Handler<KeyspaceReader> handler) {
    Command previous = commands.put(spec, new Command(spec, handler));
    checkInvariant(previous == null, "a command has one handler", spec);
    return this;
  }

  /** Adds a write that only removes elements; see {@link CommandException#toExecElement}. */
  public CommandHandlers addTrim(String name, Command.Handler<KeyspaceWriter> handler) {
    return addWrite(
        name,
        (keyspace, arguments) -> {
          try {
            return handler.execute(keyspace, arguments);
          } catch (CommandException failure) {
            throw failure.markAsTrimFailure();
          }
        });
  }
}
