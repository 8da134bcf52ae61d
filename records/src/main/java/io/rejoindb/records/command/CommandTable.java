package io.rejoindb.records.command;

import io.rejoindb.commands.spec.CommandSpec;
import io.rejoindb.records.channel.PublishCommands;
import io.rejoindb.records.handler.Command;
import io.rejoindb.records.handler.CommandHandlers;
import io.rejoindb.records.index.IndexCommands;
import io.rejoindb.records.script.EvalCommands;
import io.rejoindb.records.type.registry.ValueTypes;

/** The handlers of all data commands. */
public final class CommandTable {
  private static final CommandHandlers HANDLERS = createHandlers();

  private CommandTable() {}

  /**
   * Returns the command with {@code spec}, which must be supported. {@code WATCH}, {@code RJ.WAIT}
   * and {@code RJ.CHANGES} have no handler, because they need more than a keyspace.
   */
  public static Command get(CommandSpec spec) {
    return HANDLERS.getCommand(spec);
  }

  private static CommandHandlers createHandlers() {
    CommandHandlers handlers = new CommandHandlers();
    ValueTypes.getAll().forEach(type -> type.addHandlers(handlers));
    KeyCommands.addHandlers(handlers);
    DumpCommands.addHandlers(handlers);
    ExpiryCommands.addHandlers(handlers);
    PublishCommands.addHandlers(handlers);
    IndexCommands.addHandlers(handlers);
    ScanCommands.addHandlers(handlers);
    RecordCommands.addHandlers(handlers);
    new TransactionCommands(handlers).addHandlers();
    new EvalCommands(handlers).addHandlers();
    new BatchCommands(handlers).addHandlers();
    new CoverageCommands(handlers).addHandlers();
    return handlers;
  }
}
