package io.rejoindb.frontend;

import io.rejoindb.config.AccessRole;
import io.rejoindb.frontend.LocalCommand.Kind;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.RespVersion;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The commands that show what clients do. Those that reveal other connections need the
 * administrator.
 */
final class DiagnosticCommands {
  private static final int DEFAULT_ENTRY_COUNT = 10;
  private static final List<String> CLIENT_TYPES =
      List.of("normal", "master", "primary", "replica", "slave", "pubsub");

  private DiagnosticCommands() {}

  static List<LocalCommand> createCommands() {
    return List.of(
        LocalCommand.create("slowlog|get", -2, DiagnosticCommands::executeSlowLogGet)
            .requireAdministrator(),
        LocalCommand.create(
            "slowlog|len",
            2,
            (client, _) ->
                Reply.integer(getSlowLog(client).listEntries(SlowLog.MAX_ENTRY_COUNT).size())),
        LocalCommand.create("slowlog|reset", 2, (client, _) -> executeSlowLogReset(client))
            .requireAdministrator(),
        LocalCommand.create(
            "client|info",
            2,
            (client, _) -> Reply.verbatim(describeClient(client, getNanos(client)))),
        new LocalCommand(
                "client|list", -2, Kind.NO_TRANSACTION, DiagnosticCommands::executeClientList)
            .requireAdministrator(),
        new LocalCommand(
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
        client.context.diagnostics().hotKeys.listKeys(getNanos(client)).stream()
            .limit(count)
            .map(hotKey ->
                Reply.array(Reply.bulk(hotKey.copyKey()), Reply.integer(hotKey.requestCount())))
            .toList());
  }

  private static Exchange executeClientList(ClientState client, LocalArguments arguments) {
    Map<Long, ClientState> clients = client.context.diagnostics().clientsById;
    if (arguments.getCount() == 2) {
      return listClients(client, clients.values().stream());
    }
    if (arguments.getCount() == 4 && arguments.getKeyword(2).equals("type")) {
      String type = arguments.getKeyword(3);
      return CLIENT_TYPES.contains(type)
          ? listClients(client, type.equals("normal") ? clients.values().stream() : Stream.empty())
          : Exchange.ofReply(Reply.error("ERR Unknown client type '" + type + "'"));
    }
    if (arguments.getCount() < 4 || !arguments.getKeyword(2).equals("id")) {
      return Exchange.ofReply(Errors.SYNTAX);
    }
    Map<Long, ClientState> selected = new LinkedHashMap<>();
    for (int index = 3; index < arguments.getCount(); index++) {
      OptionalLong id = arguments.parseLong(index);
      if (id.isEmpty()) {
        return Exchange.ofReply(Reply.error("ERR Invalid client ID"));
      }
      selected.computeIfAbsent(id.getAsLong(), clients::get);
    }
    return listClients(client, selected.values().stream());
  }

  private static Exchange listClients(ClientState caller, Stream<ClientState> clients) {
    long nowNanos = getNanos(caller);
    return caller
        .context
        .diagnostics()
        .startReport(
            caller,
            () ->
                Reply.verbatim(
                    clients
                        .map(client -> describeClient(client, nowNanos))
                        .collect(Collectors.joining())));
  }

  private static String describeClient(ClientState client, long nowNanos) {
    AccessRole role = client.role;
    return String.format(
        Locale.ROOT,
        "id=%d addr=%s name=%s age=%d idle=%d flags=N db=0 tot-mem=%d cmd=%s user=%s resp=%d lib-name=%s lib-ver=%s tot-cmds=%d\n",
        client.id,
        client.remoteAddress,
        client.name,
        TimeUnit.NANOSECONDS.toSeconds(nowNanos - client.creationNanos),
        TimeUnit.NANOSECONDS.toSeconds(nowNanos - client.lastCommandNanos),
        client.memory.sumBytes(),
        CommandStatistics.getCommandName(client.lastCommandIndex),
        role == null ? "" : role.getUserName(),
        client.version == RespVersion.RESP2 ? 2 : 3,
        client.libraryName,
        client.libraryVersion,
        client.commandCount);
  }

  private static SlowLog getSlowLog(ClientState client) {
    return client.context.diagnostics().slowLog;
  }

  private static long getNanos(ClientState client) {
    return client.context.loops().getCoreLoop().getNanos();
  }
}
