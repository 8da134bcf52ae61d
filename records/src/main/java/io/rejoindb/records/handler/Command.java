package io.rejoindb.records.handler;

import io.rejoindb.commands.spec.ArgumentPositions;
import io.rejoindb.commands.spec.CommandFlag;
import io.rejoindb.commands.spec.CommandSpec;
import io.rejoindb.commands.syntax.Arguments;
import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.records.row.ChunkedValue;
import io.rejoindb.resp.Reply;
import java.util.List;
import java.util.function.Function;

/** A command that can be executed: its specification and its handler. */
public final class Command {
  private static final int ARGUMENT_WORK_BYTES = 128;
  private static final CommandSpec INTERNAL_WRITE =
      CommandSpec.createBuilder("internal", "transactions", -1)
          .setKeys(ArgumentPositions.NONE)
          .addFlags(CommandFlag.WRITE)
          .build();

  private final CommandSpec spec;
  private final Handler<KeyspaceReader> handler;

  /** Computes a reply, or throws a {@link CommandException}. */
  public interface Handler<K extends KeyspaceReader> {
    Reply execute(K keyspace, Arguments arguments);
  }

  public Command(CommandSpec spec, Handler<KeyspaceReader> handler) {
    this.spec = spec;
    this.handler = handler;
  }

  /** Creates a write that is in no table. A failure of {@code action} rolls nothing back. */
  public static Command createInternal(Function<KeyspaceWriter, Reply> action) {
    return new Command(INTERNAL_WRITE, (keyspace, _) -> action.apply((KeyspaceWriter) keyspace));
  }

  /** Creates a command that is in no table, and deletes its key if that has expired. */
  public static Command createExpiryCheck() {
    return new Command(
        CommandSpec.createBuilder("expiry-check", "generic", 2).build(),
        (keyspace, arguments) -> {
          ((KeyspaceWriter) keyspace).deleteIfExpired(arguments.getKey());
          return Reply.OK;
        });
  }

  public CommandSpec getSpec() {
    return spec;
  }

  /** Returns those of {@code arguments} that the command may store as a value in chunks. */
  public List<byte[]> listLargeValues(byte[][] arguments) {
    return spec.listStoredValues(arguments).stream()
        .filter(value -> ChunkedValue.isLarge(value.length))
        .toList();
  }

  /**
   * Executes the command. A write needs a {@link KeyspaceWriter}.
   *
   * @throws CommandException for an error reply, in which case the command has had no effect
   */
  public Reply execute(KeyspaceReader keyspace, byte[][] arguments) {
    keyspace.countWork((long) ARGUMENT_WORK_BYTES * arguments.length);
    return handler.execute(keyspace, new Arguments(spec.getName(), arguments));
  }
}
