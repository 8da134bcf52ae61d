package io.rejoindb.connection.command;

import static java.util.Objects.requireNonNull;

import io.rejoindb.config.AccessRole;
import io.rejoindb.connection.metrics.CommandId;
import io.rejoindb.connection.session.Exchange;
import io.rejoindb.resp.Reply;

/**
 * A command that any process answers without data.
 *
 * @param <C> the state of a connection that the handler takes
 * @param arity the number of arguments including the name; if negative, minus the minimum number
 * @param requiredRole the least role of an authenticated connection that may run it
 */
public record LocalCommand<C>(
    CommandId id, int arity, Kind kind, AccessRole requiredRole, Handler<C> handler) {
  /** When a command may run. */
  public enum Kind {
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
  public interface Handler<C> {
    Exchange execute(C client, LocalArguments arguments);

    /** Returns whether a transaction runs the command at once, and keeps the reply for EXEC. */
    default boolean runsWhenQueued() {
      return false;
    }

    /** Executes an {@link Kind#ORDINARY} command at {@code EXEC}, which cannot wait for a reply. */
    default Reply executeInTransaction(C client, LocalArguments arguments) {
      return requireNonNull(execute(client, arguments).findReply());
    }
  }

  public LocalCommand(String name, int arity, Kind kind, Handler<C> handler) {
    this(CommandId.of(name), arity, kind, AccessRole.READ_ONLY, handler);
  }

  /** A handler that knows its reply at once. */
  public interface ReplyHandler<C> {
    Reply execute(C client, LocalArguments arguments);
  }

  public static <C> LocalCommand<C> create(String name, int arity, ReplyHandler<C> handler) {
    return create(name, arity, Kind.ORDINARY, handler);
  }

  public static <C> LocalCommand<C> create(
      String name, int arity, Kind kind, ReplyHandler<C> handler) {
    return new LocalCommand<>(
        name,
        arity,
        kind,
        (client, arguments) -> Exchange.ofReply(handler.execute(client, arguments)));
  }

  /** Creates a command that is accepted for compatibility and has nothing to do here. */
  public static <C> LocalCommand<C> createNoOp(String name, int arity) {
    return create(name, arity, (_, _) -> Reply.OK);
  }

  /** Returns this command, refused to every role but the administrator. */
  public LocalCommand<C> requireAdministrator() {
    return requireRole(AccessRole.ADMINISTRATOR);
  }

  public LocalCommand<C> requireRole(AccessRole role) {
    return new LocalCommand<>(id, arity, kind, role, handler);
  }

  public String name() {
    return id.name();
  }

  public boolean acceptsWordCount(int wordCount) {
    return arity > 0 ? wordCount == arity : wordCount >= -arity;
  }

  public boolean needsAuthentication() {
    return kind != Kind.HANDSHAKE && kind != Kind.ALWAYS;
  }
}
