package io.rejoindb.connection.command;

import io.rejoindb.commands.script.ScriptSources;
import io.rejoindb.commands.spec.ScriptSyntax;
import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.config.AccessRole;
import io.rejoindb.connection.session.Exchange;
import io.rejoindb.resp.Reply;
import java.util.Arrays;
import java.util.List;
import java.util.Set;

/** {@code SCRIPT}, which manages the scripts that this process knows. */
final class ScriptCommands {
  private static final Reply NOT_BUSY = Reply.error("NOTBUSY No scripts in execution right now.");

  private ScriptCommands() {}

  static <C extends CommandContext> List<LocalCommand<C>> createCommands() {
    return List.of(
        new LocalCommand<>("script|load", 3, LocalCommand.Kind.ORDINARY, new Loader<>()),
        LocalCommand.create("script|exists", -3, ScriptCommands::executeExists),
        LocalCommand.create("script|show", 3, ScriptCommands::executeShow),
        LocalCommand.<C>create("script|flush", -2, ScriptCommands::executeFlush)
            .requireRole(AccessRole.APPLICATION),
        // A script never blocks the process, and ends at its limit on work.
        LocalCommand.create("script|kill", 2, (_, _) -> NOT_BUSY));
  }

  private static ScriptSources getSources(CommandContext client) {
    return client.getConnectionContext().scripts();
  }

  private static final class Loader<C extends CommandContext> implements LocalCommand.Handler<C> {
    @Override
    public Exchange execute(C client, LocalArguments arguments) {
      try {
        return Exchange.ofReply(Reply.bulk(getSources(client).loadScript(arguments.getBytes(2))));
      } catch (CommandException failure) {
        return Exchange.ofReply(failure.toReply());
      }
    }

    /** A later command of the transaction may use the digest. */
    @Override
    public boolean runsWhenQueued() {
      return true;
    }
  }

  private static Reply executeExists(CommandContext client, LocalArguments arguments) {
    return Reply.array(
        Arrays.stream(arguments.values(), 2, arguments.getCount())
            .map(digest -> Reply.integer(getSources(client).findSource(digest) == null ? 0 : 1))
            .toList());
  }

  private static Reply executeShow(CommandContext client, LocalArguments arguments) {
    byte[] source = getSources(client).findSource(arguments.getBytes(2));
    return source == null ? Reply.error(ScriptSyntax.NO_SCRIPT_MESSAGE) : Reply.bulk(source);
  }

  private static Reply executeFlush(CommandContext client, LocalArguments arguments) {
    if (arguments.getCount() > 3
        || (arguments.getCount() == 3
            && !Set.of("sync", "async").contains(arguments.getKeyword(2)))) {
      return Reply.error("ERR SCRIPT FLUSH only support SYNC|ASYNC option");
    }
    getSources(client).clear();
    return Reply.OK;
  }
}
