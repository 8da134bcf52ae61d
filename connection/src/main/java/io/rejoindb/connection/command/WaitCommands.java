package io.rejoindb.connection.command;

import io.rejoindb.resp.Reply;
import java.util.List;

/**
 * {@code WAIT} and {@code WAITAOF}. A write is acknowledged only once a majority has synced it, so
 * they wait for the connection's earlier replies and report that majority.
 */
final class WaitCommands {
  private WaitCommands() {}

  static <C extends CommandContext> List<LocalCommand<C>> createCommands() {
    return List.of(
        LocalCommand.create("wait", 3, (client, arguments) -> execute(client, arguments)),
        LocalCommand.create("waitaof", 4, (client, arguments) -> execute(client, arguments)));
  }

  /** Replies leave in order, so this one follows those of the earlier writes. */
  private static Reply execute(CommandContext client, LocalArguments arguments) {
    for (int index = 1; index < arguments.getCount(); index++) {
      if (arguments.parseLong(index).isEmpty()) {
        return Errors.NOT_AN_INTEGER;
      }
    }
    if (arguments.parseLong(arguments.getCount() - 1).orElseThrow() < 0) {
      return Reply.error("ERR timeout is negative");
    }
    Reply followerCount = Reply.integer(client.getGroupSize() / 2);
    return arguments.getCount() == 3 ? followerCount : Reply.array(Reply.integer(1), followerCount);
  }
}
