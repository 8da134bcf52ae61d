package io.rejoindb.frontend.command;

import io.rejoindb.connection.command.Errors;
import io.rejoindb.connection.command.LocalArguments;
import io.rejoindb.connection.command.LocalCommand;
import io.rejoindb.connection.command.LocalCommand.Kind;
import io.rejoindb.frontend.diagnostics.HotKeys;
import io.rejoindb.frontend.diagnostics.SlowLog;
import io.rejoindb.frontend.state.ClientState;
import io.rejoindb.resp.Reply;
import java.util.List;

/**
 * The commands that show what clients do. Those that reveal other connections need the
 * administrator.
 */
final class DiagnosticCommands {
  private static final int DEFAULT_ENTRY_COUNT = 10;

  private DiagnosticCommands() {}

  static List<LocalCommand<ClientState>> createCommands() {
    return List.of(
        LocalCommand.<ClientState>create("slowlog|get", -2, DiagnosticCommands::executeSlowLogGet)
            .requireAdministrator(),
        LocalCommand.create(
            "slowlog|len",
            2,
            (client, _) ->
                Reply.integer(getSlowLog(client).listEntries(SlowLog.MAX_ENTRY_COUNT).size())),
        LocalCommand.<ClientState>create(
                "slowlog|reset", 2, (client, _) -> executeSlowLogReset(client))
            .requireAdministrator(),
        new LocalCommand<>(
            "cluster|slot-stats", -4, Kind.NO_TRANSACTION, SlotStatsCommand::executeCommand),
        LocalCommand.create("rj.hotkeys", -1, DiagnosticCommands::executeHotKeys));
  }

  private static Reply executeSlowLogGet(ClientState client, LocalArguments arguments) {
    if (arguments.getCount() > 3) {
      return Errors.createWrongArity("slowlog|get");
    }
    long count =
        arguments.getCount() == 2
            ? DEFAULT_ENTRY_COUNT
            : arguments.parseLong(2).orElse(Long.MIN_VALUE);
    return count < -1
        ? Reply.error("ERR count should be greater than or equal to -1")
        : Reply.array(
            getSlowLog(client).listEntries(count == -1 ? SlowLog.MAX_ENTRY_COUNT : count));
  }

  private static Reply executeSlowLogReset(ClientState client) {
    getSlowLog(client).clearEntries();
    return Reply.OK;
  }

  private static Reply executeHotKeys(ClientState client, LocalArguments arguments) {
    if (arguments.getCount() > 2) {
      return Errors.createWrongArity("rj.hotkeys");
    }
    long count = arguments.getCount() == 1 ? DEFAULT_ENTRY_COUNT : arguments.parseLong(1).orElse(0);
    if (count < 1 || count > HotKeys.MAX_KEY_COUNT) {
      return Reply.error("ERR count must be between 1 and " + HotKeys.MAX_KEY_COUNT);
    }
    return Reply.array(
        client.getContext().diagnostics().getHotKeys().listKeys(getNanos(client)).stream()
            .limit(count)
            .map(hotKey ->
                Reply.array(Reply.bulk(hotKey.copyKey()), Reply.integer(hotKey.requestCount())))
            .toList());
  }

  private static SlowLog getSlowLog(ClientState client) {
    return client.getContext().diagnostics().getSlowLog();
  }

  private static long getNanos(ClientState client) {
    return client.getContext().connections().getNanos();
  }
}
