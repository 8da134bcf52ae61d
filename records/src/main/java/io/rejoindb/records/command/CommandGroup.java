package io.rejoindb.records.command;

import io.rejoindb.records.command.Command.Handler;
import io.rejoindb.records.command.Command.KeyPositions;
import io.rejoindb.records.command.Command.Kind;
import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import java.util.ArrayList;
import java.util.List;

/** Collects the commands of one group for the {@link CommandTable}. */
final class CommandGroup {
  private final String groupName;
  private final List<Command> commands = new ArrayList<>();

  CommandGroup(String groupName) {
    this.groupName = groupName;
  }

  List<Command> getCommands() {
    return commands;
  }

  CommandGroup addRead(String name, int arity, KeyPositions keys, Handler<KeyspaceReader> handler) {
    commands.add(
        new Command(
            name,
            groupName,
            arity,
            keys,
            Kind.READ,
            (keyspace, arguments) ->
                keyspace.runCommand(false, () -> handler.execute(keyspace, arguments))));
    return this;
  }

  CommandGroup addWrite(
      String name, int arity, KeyPositions keys, Handler<KeyspaceWriter> handler) {
    Handler<KeyspaceReader> atomicHandler =
        (keyspace, arguments) -> {
          KeyspaceWriter writer = (KeyspaceWriter) keyspace;
          return writer.runAtomically(
              () -> writer.runCommand(true, () -> handler.execute(writer, arguments)));
        };
    commands.add(new Command(name, groupName, arity, keys, Kind.WRITE, atomicHandler));
    return this;
  }
}
