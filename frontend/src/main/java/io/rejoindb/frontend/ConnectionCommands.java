package io.rejoindb.frontend;

import io.rejoindb.frontend.LocalCommand.Kind;
import io.rejoindb.resp.Reply;
import java.util.List;
import java.util.OptionalLong;
import java.util.regex.Pattern;

/** The commands that read or change the state of their connection. */
final class ConnectionCommands {
  private static final Reply PONG = Reply.simpleString("PONG");
  private static final Pattern ATTRIBUTE = Pattern.compile("[!-~]{0,256}");

  private ConnectionCommands() {}

  static List<LocalCommand> createCommands() {
    return List.of(
        LocalCommand.create("ping", -1, (_, arguments) -> executePing(arguments)),
        LocalCommand.create("echo", 2, (_, arguments) -> Reply.bulk(arguments.getBytes(1))),
        LocalCommand.create("select", 2, (_, arguments) -> executeSelect(arguments)),
        LocalCommand.create("quit", -1, Kind.ALWAYS, (client, _) -> executeQuit(client)),
        LocalCommand.create("reset", 1, Kind.ALWAYS, (client, _) -> executeReset(client)),
        // Followers redirect reads in either mode, so that every read is linearizable.
        LocalCommand.create("readonly", 1, (client, _) -> setReadOnly(client, true)),
        LocalCommand.create("readwrite", 1, (client, _) -> setReadOnly(client, false)),
        LocalCommand.create("asking", 1, (client, _) -> client.selfRedirects.executeAsking()),
        LocalCommand.create(
            "multi", 1, Kind.TRANSACTION_CONTROL, (client, _) -> client.transaction.begin()),
        new LocalCommand(
            "exec", 1, Kind.TRANSACTION_CONTROL, (client, _) -> client.transaction.execute()),
        LocalCommand.create(
            "discard", 1, Kind.TRANSACTION_CONTROL, (client, _) -> executeDiscard(client)),
        LocalCommand.create("unwatch", 1, (client, _) -> executeUnwatch(client)),
        LocalCommand.create("client|id", 2, (client, _) -> Reply.integer(client.id)),
        LocalCommand.create(
            "client|getname",
            2,
            (client, _) -> client.name.isEmpty() ? Reply.NULL : Reply.bulk(client.name)),
        LocalCommand.create(
            "client|setname", 3, (client, arguments) -> setName(client, arguments.getText(2))),
        LocalCommand.create("client|setinfo", 4, ConnectionCommands::executeSetInfo),
        LocalCommand.create("client|capa", -3, ConnectionCommands::executeCapa),
        LocalCommand.createNoOp("client|no-evict", 3),
        LocalCommand.createNoOp("client|no-touch", 3));
  }

  static Reply setName(ClientState client, String name) {
    if (!ATTRIBUTE.matcher(name).matches()) {
      return createAttributeError("Client names");
    }
    client.name = name;
    return Reply.OK;
  }

  private static Reply setReadOnly(ClientState client, boolean isReadOnly) {
    client.readRedirects.setReadOnly(isReadOnly);
    return Reply.OK;
  }

  private static Reply executePing(LocalArguments arguments) {
    return switch (arguments.getCount()) {
      case 1 -> PONG;
      case 2 -> Reply.bulk(arguments.getBytes(1));
      default -> Errors.createWrongArity("ping");
    };
  }

  private static Reply executeSelect(LocalArguments arguments) {
    OptionalLong database = arguments.parseLong(1);
    if (database.isEmpty()) {
      return Errors.NOT_AN_INTEGER;
    }
    return database.getAsLong() == 0
        ? Reply.OK
        : Reply.error("ERR SELECT is not allowed in cluster mode");
  }

  private static Reply executeQuit(ClientState client) {
    client.isQuitting = true;
    return Reply.OK;
  }

  private static Reply executeReset(ClientState client) {
    client.reset();
    return Reply.simpleString("RESET");
  }

  private static Reply executeDiscard(ClientState client) {
    if (!client.transaction.isOpen()) {
      return Reply.error("ERR DISCARD without MULTI");
    }
    client.transaction.discard();
    return Reply.OK;
  }

  private static Reply executeUnwatch(ClientState client) {
    client.transaction.unwatchKeys();
    return Reply.OK;
  }

  /** Unknown capabilities are ignored, as in Valkey. */
  private static Reply executeCapa(ClientState client, LocalArguments arguments) {
    if (arguments.getKeywordsFrom(2).contains("independent-writes")) {
      client.sequence.setIndependentWrites(true);
    }
    if (arguments.getKeywordsFrom(2).contains("elapsed-time")) {
      client.deliveryDelay.recordElapsedTime(0);
    }
    client.acceptsGroupRedirects |= arguments.getKeywordsFrom(2).contains("group-redirects");
    client.acceptsFeedProgress |= arguments.getKeywordsFrom(2).contains("feed-progress");
    return Reply.OK;
  }

  private static Reply executeSetInfo(ClientState client, LocalArguments arguments) {
    String attribute = arguments.getKeyword(2);
    String value = arguments.getText(3);
    if (!ATTRIBUTE.matcher(value).matches()) {
      return createAttributeError(attribute);
    }
    switch (attribute) {
      case "lib-name" -> client.libraryName = value;
      case "lib-ver" -> client.libraryVersion = value;
      default -> {
        return Reply.error("ERR Unrecognized option '" + attribute + "'");
      }
    }
    return Reply.OK;
  }

  private static Reply createAttributeError(String subject) {
    return Reply.error(
        "ERR "
            + subject
            + " cannot contain spaces, newlines or special characters, or exceed 256 bytes.");
  }
}
