package io.rejoindb.connection.command;

import io.rejoindb.connection.session.ClientSession;
import io.rejoindb.connection.session.ConnectionContext;
import io.rejoindb.connection.session.Exchange;
import io.rejoindb.connection.session.SessionRegistry;
import io.rejoindb.resp.Reply;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The subcommands of {@code CLIENT}. */
final class ClientCommands {
  private static final Pattern ATTRIBUTE = Pattern.compile("[!-~]{0,256}");

  private static final List<String> CLIENT_TYPES =
      List.of("normal", "master", "primary", "replica", "slave", "pubsub");

  private ClientCommands() {}

  static <C extends CommandContext> List<LocalCommand<C>> createCommands() {
    return List.of(
        LocalCommand.create(
            "client|id", 2, (client, _) -> Reply.integer(client.getSession().getId())),
        LocalCommand.create(
            "client|getname", 2, (client, _) -> executeGetName(client.getSession())),
        LocalCommand.create(
            "client|setname", 3, (client, arguments) -> setName(client, arguments.getText(2))),
        LocalCommand.create("client|setinfo", 4, ClientCommands::executeSetInfo),
        LocalCommand.create("client|capa", -3, ClientCommands::executeCapa),
        LocalCommand.create("client|info", 2, (client, _) -> executeInfo(client)),
        new LocalCommand<C>(
                "client|list",
                -2,
                LocalCommand.Kind.NO_TRANSACTION,
                ClientCommands::executeClientList)
            .requireAdministrator(),
        LocalCommand.<C>create("client|unblock", -3, ClientCommands::executeUnblock)
            .requireAdministrator(),
        LocalCommand.createNoOp("client|no-evict", 3),
        LocalCommand.createNoOp("client|no-touch", 3));
  }

  static Reply setName(CommandContext client, String name) {
    if (!ATTRIBUTE.matcher(name).matches()) {
      return createAttributeError("Client names");
    }
    client.getSession().setName(name);
    return Reply.OK;
  }

  private static Reply executeGetName(ClientSession session) {
    return session.getName().isEmpty() ? Reply.NULL : Reply.bulk(session.getName());
  }

  private static Reply executeSetInfo(CommandContext client, LocalArguments arguments) {
    String attribute = arguments.getKeyword(2);
    String value = arguments.getText(3);
    if (!ATTRIBUTE.matcher(value).matches()) {
      return createAttributeError(attribute);
    }
    switch (attribute) {
      case "lib-name" -> client.getSession().setLibraryName(value);
      case "lib-ver" -> client.getSession().setLibraryVersion(value);
      default -> {
        return Reply.error("ERR Unrecognized option '" + attribute + "'");
      }
    }
    client.onLibraryChanged();
    return Reply.OK;
  }

  private static Reply executeCapa(CommandContext client, LocalArguments arguments) {
    client.addCapabilities(arguments.getKeywordsFrom(2));
    return Reply.OK;
  }

  private static Reply executeUnblock(CommandContext client, LocalArguments arguments) {
    String reason = arguments.getCount() == 3 ? "timeout" : arguments.getKeyword(3);
    if (arguments.getCount() > 4 || !(reason.equals("timeout") || reason.equals("error"))) {
      return Reply.error("ERR CLIENT UNBLOCK reason should be TIMEOUT or ERROR");
    }
    OptionalLong id = arguments.parseLong(2);
    if (id.isEmpty()) {
      return Errors.NOT_AN_INTEGER;
    }
    Reply reply =
        reason.equals("error")
            ? Reply.error("UNBLOCKED client unblocked via CLIENT UNBLOCK")
            : Reply.NULL_ARRAY;
    return Reply.integer(
        client.getConnectionContext().sessions().tryUnblockSession(id.getAsLong(), reply) ? 1 : 0);
  }

  private static Reply executeInfo(CommandContext client) {
    return Reply.verbatim(
        client.getSession().formatDescription(client.getConnectionContext().getNanos()));
  }

  private static Exchange executeClientList(CommandContext client, LocalArguments arguments) {
    SessionRegistry sessions = client.getConnectionContext().sessions();
    if (arguments.getCount() == 2) {
      return listClients(client, sessions.streamSessions());
    }
    if (arguments.getCount() == 4 && arguments.getKeyword(2).equals("type")) {
      String type = arguments.getKeyword(3);
      return CLIENT_TYPES.contains(type)
          ? listClients(client, type.equals("normal") ? sessions.streamSessions() : Stream.empty())
          : Exchange.ofReply(Reply.error("ERR Unknown client type '" + type + "'"));
    }
    if (arguments.getCount() < 4 || !arguments.getKeyword(2).equals("id")) {
      return Exchange.ofReply(Errors.SYNTAX);
    }
    Map<Long, ClientSession> selected = new LinkedHashMap<>();
    for (int index = 3; index < arguments.getCount(); index++) {
      OptionalLong id = arguments.parseLong(index);
      if (id.isEmpty()) {
        return Exchange.ofReply(Reply.error("ERR Invalid client ID"));
      }
      selected.computeIfAbsent(id.getAsLong(), sessions::findSession);
    }
    return listClients(client, selected.values().stream());
  }

  private static Exchange listClients(CommandContext caller, Stream<ClientSession> sessions) {
    ConnectionContext context = caller.getConnectionContext();
    long nowNanos = context.getNanos();
    Stream<String> lines = sessions.map(session -> session.formatDescription(nowNanos));
    return context
        .sessions()
        .startReport(
            caller.getSession(), () -> Reply.verbatim(lines.collect(Collectors.joining())));
  }

  private static Reply createAttributeError(String subject) {
    return Reply.error(
        "ERR "
            + subject
            + " cannot contain spaces, newlines or special characters, or exceed 256 bytes.");
  }
}
