package io.rejoindb.frontend;

import static java.util.Objects.requireNonNull;

import io.rejoindb.config.AccessRole;
import io.rejoindb.resp.Reply;

/**
 * A command that any process answers without data.
 *
 * @param name in lower case; {@code container|subcommand} for a subcommand
 * @param arity the number of arguments including the name; if negative, minus the minimum number
 */
record LocalCommand(String name, int arity, Kind kind, Handler handler) {
  /** When a command may run. */
  enum Kind {
    /** Is queued within a transaction. */
    ORDINARY,
    /** Is refused within a transaction. */
    NO_TRANSACTION,
    /** Is allowed before authentication, and refused within a transaction. */
    HANDSHAKE,
    /** Runs at once within a transaction. */
    TRANSACTION_CONTROL,
    /** Runs at once, also before authentication and within a transaction. */
    ALWAYS
  }

  /** Executes a command whose arity is right. */
  interface Handler {
    Exchange execute(ClientState client, LocalArguments arguments);

    /** Executes an {@link Kind#ORDINARY} command at {@code EXEC}, which cannot wait for a reply. */
    default Reply executeInTransaction(ClientState client, LocalArguments arguments) {
      return requireNonNull(execute(client, arguments).findReply());
    }
  }

  /** A handler that knows its reply at once. */
  interface ReplyHandler {
    Reply execute(ClientState client, LocalArguments arguments);
  }

  static LocalCommand create(String name, int arity, ReplyHandler handler) {
    return create(name, arity, Kind.ORDINARY, handler);
  }

  static LocalCommand create(String name, int arity, Kind kind, ReplyHandler handler) {
    return new LocalCommand(
        name,
        arity,
        kind,
        (client, arguments) -> Exchange.ofReply(handler.execute(client, arguments)));
  }

  /** Creates a command that is accepted for compatibility and has nothing to do here. */
  static LocalCommand createNoOp(String name, int arity) {
    return create(name, arity, (_, _) -> Reply.OK);
  }

  /** Returns this command, refused to every role but the administrator. */
  LocalCommand requireAdministrator() {
    return new LocalCommand(
        name,
        arity,
        kind,
        (client, arguments) ->
            client.role == AccessRole.ADMINISTRATOR
                ? handler.execute(client, arguments)
                : Exchange.ofReply(Errors.createNoPermission(requireNonNull(client.role), name)));
  }

  boolean acceptsWordCount(int wordCount) {
    return arity > 0 ? wordCount == arity : wordCount >= -arity;
  }

  boolean needsAuthentication() {
    return kind != Kind.HANDSHAKE && kind != Kind.ALWAYS;
  }
}
