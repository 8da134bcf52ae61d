package io.rejoindb.connection.command;

import io.rejoindb.commands.syntax.CommandSizes;
import io.rejoindb.config.AccessRole;
import io.rejoindb.connection.session.ClientSession;
import io.rejoindb.connection.session.Exchange;
import io.rejoindb.resp.Reply;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Checks and runs the local commands of one connection, and rejects commands for its back end. */
public final class LocalInterpreter<C extends CommandContext> {
  private static final Reply NO_AUTH = Reply.error("NOAUTH Authentication required.");

  /** The local commands that change the process. Those that only show its state are not audited. */
  private static final Set<String> AUDITED_NAMES = Set.of("config|set", "slowlog|reset");

  private final LocalCommandTable<C> table;
  private final C client;

  public LocalInterpreter(LocalCommandTable<C> table, C client) {
    this.table = table;
    this.client = client;
  }

  /** Returns the exchange of a local command, or null if {@code arguments} name none. */
  public @Nullable Exchange tryInterpretCommand(byte[][] arguments) {
    LocalArguments words = new LocalArguments(arguments);
    LocalCommand<C> command = table.find(words);
    return command == null ? null : interpretCommand(command, words).setCommand(command.id());
  }

  /**
   * Returns the error for a data command that needs {@code requiredRole}, or null if it may run.
   * One that needs the administrator is audited.
   */
  public @Nullable Reply findAccessError(AccessRole requiredRole, String commandName) {
    return checkAccess(requiredRole, commandName, requiredRole == AccessRole.ADMINISTRATOR);
  }

  /** Answers a command with {@code error}, which also aborts an open transaction. */
  public Exchange rejectCommand(Reply error) {
    client.getTransaction().markFailed();
    return Exchange.ofReply(error);
  }

  /** Like {@link #rejectCommand}, for a valid command; see {@link Exchange#isRefusal}. */
  public Exchange refuseCommand(Reply error) {
    client.getTransaction().markFailed();
    return Exchange.ofRefusal(error);
  }

  public Exchange rejectWithinTransaction(String commandName) {
    return rejectCommand(
        Reply.error("ERR Command '" + commandName + "' not allowed inside a transaction"));
  }

  public Exchange rejectUnknownCommand(byte[][] arguments) {
    String name = new LocalArguments(arguments).getKeyword(0);
    // A web page can make a browser send HTTP to a loopback port. Its body must not be executed.
    if (name.equals("post") || name.equals("host:")) {
      client.getSession().quit();
    }
    if (!table.getContainerNames().contains(name)) {
      return rejectCommand(Errors.createUnknownCommand(arguments));
    }
    return rejectCommand(
        arguments.length == 1
            ? Errors.createWrongArity(name)
            : Errors.createUnknownSubcommand(arguments));
  }

  private Exchange interpretCommand(LocalCommand<C> command, LocalArguments words) {
    if (!command.acceptsWordCount(words.getCount())) {
      return rejectCommand(Errors.createWrongArity(command.name()));
    }
    if (!client.getSession().isAuthenticated() && command.needsAuthentication()) {
      return rejectCommand(NO_AUTH);
    }
    if (!client.getTransaction().isOpen()) {
      return executeCommand(command, words);
    }
    return switch (command.kind()) {
      case TRANSACTION_CONTROL, ALWAYS -> executeCommand(command, words);
      case NO_TRANSACTION, HANDSHAKE -> rejectWithinTransaction(command.name());
      case ORDINARY -> queueCommand(command, words);
    };
  }

  private Exchange executeCommand(LocalCommand<C> command, LocalArguments words) {
    Reply error = findAccessError(command);
    return error != null ? Exchange.ofReply(error) : command.handler().execute(client, words);
  }

  /**
   * The command runs when the replies are merged, after later commands. So {@code UNWATCH} must not
   * affect those, and their {@code AUTH} or {@code RESET} must not change its role.
   */
  private Exchange queueCommand(LocalCommand<C> command, LocalArguments words) {
    ClientSession session = client.getSession();
    AccessRole queuedRole = session.findRole();
    Reply fixedReply =
        command.name().equals("unwatch")
            ? Reply.OK
            : command.handler().runsWhenQueued()
                ? executeCommand(command, words).findReply()
                : findAccessError(command);
    Supplier<Reply> action =
        () ->
            fixedReply != null
                ? fixedReply
                : session.executeWithRole(
                    queuedRole, () -> command.handler().executeInTransaction(client, words));
    return client
        .getTransaction()
        .queueAction(action, CommandSizes.estimateHeapBytes(words.values()));
  }

  private @Nullable Reply findAccessError(LocalCommand<C> command) {
    return command.needsAuthentication()
        ? checkAccess(
            command.requiredRole(), command.name(), AUDITED_NAMES.contains(command.name()))
        : null;
  }

  private @Nullable Reply checkAccess(
      AccessRole requiredRole, String commandName, boolean isAudited) {
    ClientSession session = client.getSession();
    AccessRole role = session.findRole();
    if (role == null) {
      return NO_AUTH;
    }
    boolean isPermitted = role.includes(requiredRole);
    if (isAudited) {
      client
          .getConnectionContext()
          .auditLog()
          .recordCommand(commandName, role, isPermitted, session.getRemoteAddress());
    }
    return isPermitted ? null : Errors.createNoPermission(role, commandName);
  }
}
