package io.rejoindb.connection.command;

import io.rejoindb.connection.command.LocalCommand.Kind;
import io.rejoindb.connection.session.ClientSession;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.RespVersion;
import java.util.List;
import java.util.OptionalLong;

/** {@code AUTH} and {@code HELLO}. */
final class HandshakeCommands {
  private static final Reply WRONG_PASSWORD =
      Reply.error("WRONGPASS invalid username-password pair or user is disabled.");
  private static final Reply HELLO_WITHOUT_AUTH =
      Reply.error(
          "NOAUTH HELLO must be called with the client already authenticated, otherwise the HELLO"
              + " <proto> AUTH <user> <pass> option can be used to authenticate the client and"
              + " select the RESP protocol version at the same time");

  private HandshakeCommands() {}

  static <C extends CommandContext> List<LocalCommand<C>> createCommands() {
    return List.of(
        LocalCommand.create("auth", -2, Kind.HANDSHAKE, HandshakeCommands::executeAuth),
        LocalCommand.create("hello", -1, Kind.HANDSHAKE, HandshakeCommands::executeHello));
  }

  private static Reply executeAuth(CommandContext client, LocalArguments arguments) {
    if (arguments.getCount() > 3) {
      return Errors.SYNTAX;
    }
    String userName = arguments.getCount() == 3 ? arguments.getText(1) : "default";
    byte[] password = arguments.getBytes(arguments.getCount() - 1);
    return tryAuthenticate(client, userName, password) ? Reply.OK : WRONG_PASSWORD;
  }

  private static Reply executeHello(CommandContext client, LocalArguments arguments) {
    RespVersion version = client.getSession().getVersion();
    if (arguments.getCount() > 1) {
      OptionalLong number = arguments.parseLong(1);
      if (number.isEmpty()) {
        return Reply.error("ERR Protocol version is not an integer or out of range");
      }
      if (number.getAsLong() != 2 && number.getAsLong() != 3) {
        return Reply.error("NOPROTO unsupported protocol version");
      }
      version = number.getAsLong() == 2 ? RespVersion.RESP2 : RespVersion.RESP3;
    }
    Reply result = applyHelloOptions(client, arguments);
    if (result instanceof Reply.SimpleError) {
      return result;
    }
    client.getSession().setVersion(version);
    return describeServer(client);
  }

  private static Reply applyHelloOptions(CommandContext client, LocalArguments arguments) {
    int userIndex = 0;
    int nameIndex = 0;
    int index = 2;
    while (index < arguments.getCount()) {
      String option = arguments.getKeyword(index);
      if (option.equals("auth") && index + 2 < arguments.getCount()) {
        userIndex = index + 1;
        index += 3;
      } else if (option.equals("setname") && index + 1 < arguments.getCount()) {
        nameIndex = index + 1;
        index += 2;
      } else {
        // The option is not quoted: with a word missing, it may be the password.
        return Reply.error("ERR Syntax error in HELLO option at position " + index);
      }
    }
    if (userIndex > 0
        && !tryAuthenticate(
            client, arguments.getText(userIndex), arguments.getBytes(userIndex + 1))) {
      return WRONG_PASSWORD;
    }
    if (!client.getSession().isAuthenticated()) {
      return HELLO_WITHOUT_AUTH;
    }
    return nameIndex > 0 ? ClientCommands.setName(client, arguments.getText(nameIndex)) : Reply.OK;
  }

  private static boolean tryAuthenticate(CommandContext client, String userName, byte[] password) {
    ClientSession session = client.getSession();
    boolean isAccepted = session.tryAuthenticate(userName, password);
    if (!isAccepted) {
      client
          .getConnectionContext()
          .auditLog()
          .recordWrongPassword(userName, session.getRemoteAddress());
    }
    return isAccepted;
  }

  private static Reply describeServer(CommandContext client) {
    return Reply.map(
        Reply.bulk("server"),
        Reply.bulk(ServerIdentity.SERVER_NAME),
        Reply.bulk("version"),
        Reply.bulk(ServerIdentity.COMPATIBLE_VERSION),
        Reply.bulk("proto"),
        Reply.integer(client.getSession().getVersion() == RespVersion.RESP2 ? 2 : 3),
        Reply.bulk("id"),
        Reply.integer(client.getSession().getId()),
        Reply.bulk("mode"),
        Reply.bulk(client.isClusterMode() ? "cluster" : "standalone"),
        Reply.bulk("role"),
        Reply.bulk(client.isPrimary() ? "master" : "replica"),
        Reply.bulk("modules"),
        Reply.array());
  }
}
