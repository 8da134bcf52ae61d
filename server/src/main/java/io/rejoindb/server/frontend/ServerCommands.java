package io.rejoindb.server.frontend;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rejoindb.records.command.GlobPattern;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.RequestLimits;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;

/** {@code INFO}, {@code CONFIG} and the other commands that tools send to learn about a server. */
final class ServerCommands {
  static final String SERVER_NAME = "rejoindb";

  /** The Redis version from which clients infer the protocol's features. */
  static final String COMPATIBLE_VERSION = "7.2.4";

  private static final Map<String, String> PARAMETERS =
      Map.of(
          "save", "",
          "appendonly", "yes",
          "appendfsync", "always",
          "cluster-enabled", "yes",
          "databases", "1",
          "maxmemory", "0",
          "maxmemory-policy", "noeviction",
          "proto-max-bulk-len", Integer.toString(RequestLimits.DEFAULT.maxArgumentBytes()));

  /** Parameters that only choose among Valkey's encodings, and so change no reply. */
  private static final Pattern ENCODING_PARAMETER =
      Pattern.compile("(hash|list|set|zset)-max-(listpack|ziplist|intset)-(entries|value|size)");

  private static final List<String> ALL_SECTIONS = List.of("all", "default", "everything");

  private ServerCommands() {}

  static List<LocalCommand> createCommands() {
    return List.of(
        LocalCommand.create(
            "info", -1, (client, arguments) -> executeInfo(client.context, arguments)),
        LocalCommand.create(
            "time", 1, (client, _) -> executeTime(client.context.replica().getTime())),
        LocalCommand.create("config|get", -3, (_, arguments) -> executeConfigGet(arguments)),
        LocalCommand.create("config|set", -4, (_, arguments) -> executeConfigSet(arguments)),
        // No function or script can be loaded, so none is left afterwards.
        LocalCommand.createNoOp("script|flush", -2),
        LocalCommand.createNoOp("function|flush", -2));
  }

  private static Reply executeTime(Instant now) {
    return Reply.array(
        Reply.bulk(Long.toString(now.getEpochSecond())),
        Reply.bulk(Integer.toString(now.getNano() / 1_000)));
  }

  private static Reply executeConfigGet(LocalArguments arguments) {
    Map<String, String> matches = new LinkedHashMap<>();
    for (int index = 2; index < arguments.getCount(); index++) {
      String name = arguments.getKeyword(index);
      if (ENCODING_PARAMETER.matcher(name).matches()) {
        matches.put(name, "0");
      }
      GlobPattern pattern = new GlobPattern(name.getBytes(UTF_8));
      PARAMETERS.keySet().stream()
          .sorted()
          .filter(parameter -> pattern.matches(parameter.getBytes(UTF_8)))
          .forEach(parameter -> matches.put(parameter, PARAMETERS.get(parameter)));
    }
    List<Reply> fields = new ArrayList<>();
    matches.forEach((name, value) -> fields.addAll(List.of(Reply.bulk(name), Reply.bulk(value))));
    return Reply.map(fields);
  }

  private static Reply executeConfigSet(LocalArguments arguments) {
    if (arguments.getCount() % 2 != 0) {
      return Errors.createWrongArity("config|set");
    }
    for (int index = 2; index < arguments.getCount(); index += 2) {
      if (!ENCODING_PARAMETER.matcher(arguments.getKeyword(index)).matches()) {
        return Reply.error(
            "ERR CONFIG SET cannot change '"
                + arguments.getKeyword(index)
                + "'; settings are in cluster.toml");
      }
    }
    return Reply.OK;
  }

  private static Reply executeInfo(FrontendContext context, LocalArguments arguments) {
    List<String> requested = arguments.getKeywordsFrom(1);
    boolean includesAll =
        requested.isEmpty() || requested.stream().anyMatch(ALL_SECTIONS::contains);
    List<String> sections = new ArrayList<>();
    createInfoSections(context)
        .forEach((title, lines) -> {
          if (includesAll || requested.contains(title.toLowerCase(Locale.ROOT))) {
            sections.add("# " + title + "\r\n" + String.join("\r\n", lines) + "\r\n");
          }
        });
    return Reply.verbatim(String.join("\r\n", sections));
  }

  private static Map<String, List<String>> createInfoSections(FrontendContext context) {
    FrontendMetrics metrics = context.loops().sumMetrics();
    Map<String, List<String>> sections = new LinkedHashMap<>();
    sections.put(
        "Server",
        List.of(
            "redis_version:" + COMPATIBLE_VERSION,
            "redis_mode:cluster",
            "server_name:" + SERVER_NAME,
            "member_name:" + context.topology().getSelf().name(),
            "process_id:" + ProcessHandle.current().pid(),
            "tcp_port:" + context.topology().getSelf().address().port()));
    sections.put(
        "Clients",
        List.of(
            "connected_clients:" + context.loops().getConnectionCount(),
            "maxclients:" + context.options().maxConnectionCount(),
            "blocked_clients:0"));
    sections.put(
        "Memory", List.of("mem_clients_normal:" + context.memoryBudget().getReservedBytes()));
    // A process that is not ready holds or redirects requests; clients must not wait for it.
    sections.put("Persistence", List.of("loading:0"));
    sections.put(
        "Stats",
        List.of(
            "total_connections_received:" + metrics.getCount(FrontendCounter.CONNECTIONS_ACCEPTED),
            "total_commands_processed:" + metrics.getCount(FrontendCounter.COMMANDS),
            "rejected_connections:" + metrics.getCount(FrontendCounter.CONNECTIONS_REJECTED)));
    sections.put(
        "Replication",
        List.of(context.replica().findSession() != null ? "role:master" : "role:slave"));
    sections.put("Cluster", List.of("cluster_enabled:1"));
    return sections;
  }
}
