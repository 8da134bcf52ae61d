package io.rejoindb.connection.command;

import io.rejoindb.connection.command.LocalCommand.Kind;
import io.rejoindb.resp.Reply;
import java.util.List;
import java.util.OptionalLong;

/** The commands that read or change the state of their connection. */
final class ConnectionCommands {
  private static final Reply PONG = Reply.simpleString("PONG");

  private ConnectionCommands() {}

  static <C extends CommandContext> List<LocalCommand<C>> createCommands() {
    return List.of(
        LocalCommand.create("ping", -1, (_, arguments) -> executePing(arguments)),
        LocalCommand.create("echo", 2, (_, arguments) -> Reply.bulk(arguments.getBytes(1))),
        LocalCommand.create("select", 2, ConnectionCommands::executeSelect),
        LocalCommand.create("quit", -1, Kind.ALWAYS, (client, _) -> executeQuit(client)),
        LocalCommand.create("reset", 1, Kind.ALWAYS, (client, _) -> executeReset(client)),
        LocalCommand.create(
            "multi", 1, Kind.TRANSACTION_CONTROL, (client, _) -> client.getTransaction().begin()),
        new LocalCommand<>(
            "exec", 1, Kind.TRANSACTION_CONTROL, (client, _) -> client.getTransaction().execute()),
        LocalCommand.create(
            "discard", 1, Kind.TRANSACTION_CONTROL, (client, _) -> executeDiscard(client)),
        LocalCommand.create("unwatch", 1, (client, _) -> executeUnwatch(client)));
  }

  private static Reply executePing(LocalArguments arguments) {
    return switch (arguments.getCount()) {
      case 1 -> PONG;
      case 2 -> Reply.bulk(arguments.getBytes(1));
      default -> Errors.createWrongArity("ping");
    };
  }

  private static Reply executeSelect(CommandContext client, LocalArguments arguments) {
    OptionalLong database = arguments.parseLong(1);
    if (database.isEmpty()) {
      return Errors.NOT_AN_INTEGER;
    }
    return database.getAsLong() == 0
        ? Reply.OK
        : Reply.error(
            client.isClusterMode()
                ? "ERR SELECT is not allowed in cluster mode"
                : "ERR DB index is out of range");
  }

  private static Reply executeQuit(CommandContext client) {
    client.getSession().quit();
    return Reply.OK;
  }

  private static Reply executeReset(CommandContext client) {
    client.getTransaction().discard();
    client.getSession().reset();
    client.resetBackend();
    return Reply.simpleString("RESET");
  }

  private static Reply executeDiscard(CommandContext client) {
    if (!client.getTransaction().isOpen()) {
      return Reply.error("ERR DISCARD without MULTI");
    }
    client.getTransaction().discard();
    return Reply.OK;
  }

  private static Reply executeUnwatch(CommandContext client) {
    client.getTransaction().unwatchKeys();
    return Reply.OK;
  }
}
