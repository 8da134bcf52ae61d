package io.rejoindb.frontend;

import io.rejoindb.connection.command.LocalArguments;
import io.rejoindb.connection.command.LocalCommand;
import io.rejoindb.connection.command.ServerIdentity;
import io.rejoindb.connection.metrics.CommandStatistics;
import io.rejoindb.connection.metrics.ConnectionCounter;
import io.rejoindb.connection.metrics.ConnectionMetrics;
import io.rejoindb.connection.session.Exchange;
import io.rejoindb.records.keyspace.KeyspaceUsage;
import io.rejoindb.resp.Reply;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** {@code INFO}. */
final class InfoCommand implements LocalCommand.Handler<ClientState> {
  private static final String COMMAND_STATISTICS = "Commandstats";
  private static final String KEYSPACE = "Keyspace";

  @Override
  public Exchange execute(ClientState client, LocalArguments arguments) {
    List<String> requested = arguments.getKeywordsFrom(1);
    return isSelected(KEYSPACE, requested)
        ? Exchange.ofOrderedReply(() -> fetchSections(client.context, requested))
        : Exchange.ofReply(executeInTransaction(client, arguments));
  }

  private static CompletableFuture<Reply> fetchSections(
      FrontendContext context, List<String> requested) {
    Map<String, List<String>> sections = selectSections(context, requested);
    return context
        .replica()
        .fetchUsage()
        .thenApply(usage -> {
          usage.ifPresent(value -> sections.put(KEYSPACE, describeKeyspace(value)));
          return formatSections(sections);
        });
  }

  /** Omits the keyspace section, which may need a disk read. */
  @Override
  public Reply executeInTransaction(ClientState client, LocalArguments arguments) {
    return formatSections(selectSections(client.context, arguments.getKeywordsFrom(1)));
  }

  /**
   * Keys with an expiry time are not counted. redis_exporter discards a line without {@code
   * expires}, so -1 stands for unknown.
   */
  private static List<String> describeKeyspace(KeyspaceUsage usage) {
    return usage.keyCount() == 0
        ? List.of()
        : List.of("db0:keys=" + usage.keyCount() + ",expires=-1");
  }

  private static Map<String, List<String>> selectSections(
      FrontendContext context, List<String> requested) {
    Map<String, List<String>> sections = createInfoSections(context);
    sections.keySet().removeIf(title -> !isSelected(title, requested));
    if (isSelected(COMMAND_STATISTICS, requested)) {
      sections.put(
          COMMAND_STATISTICS,
          CommandStatistics.formatLines(context.connections().loops().listCommandStatistics()));
    }
    return sections;
  }

  private static boolean isSelected(String title, List<String> requested) {
    return requested.contains(title.toLowerCase(Locale.ROOT))
        || requested.contains("all")
        || requested.contains("everything")
        || (!title.equals(COMMAND_STATISTICS)
            && (requested.isEmpty() || requested.contains("default")));
  }

  private static Reply formatSections(Map<String, List<String>> sections) {
    StringBuilder text = new StringBuilder();
    sections.forEach((title, lines) -> {
      text.append(text.isEmpty() ? "# " : "\r\n# ").append(title).append("\r\n");
      lines.forEach(line -> text.append(line).append("\r\n"));
    });
    return Reply.verbatim(text.toString());
  }

  private static Map<String, List<String>> createInfoSections(FrontendContext context) {
    ConnectionMetrics metrics = context.connections().loops().sumMetrics();
    Map<String, List<String>> sections = new LinkedHashMap<>();
    sections.put(
        "Server",
        List.of(
            "redis_version:" + ServerIdentity.COMPATIBLE_VERSION,
            "redis_mode:cluster",
            "server_name:" + ServerIdentity.SERVER_NAME,
            "member_name:" + context.topology().getSelf().name(),
            "process_id:" + ProcessHandle.current().pid(),
            "tcp_port:" + context.topology().getSelf().address().port()));
    sections.put(
        "Clients",
        List.of(
            "connected_clients:" + context.connections().loops().getConnectionCount(),
            "maxclients:" + context.connections().options().maxConnectionCount(),
            "blocked_clients:0"));
    sections.put(
        "Memory",
        List.of(
            "used_memory:"
                + (Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory()),
            "mem_clients_normal:" + context.connections().memoryBudget().getReservedBytes()));
    // A process that is not ready holds or redirects requests; clients must not wait for it.
    sections.put("Persistence", List.of("loading:0"));
    sections.put(
        "Stats",
        List.of(
            "total_connections_received:"
                + metrics.getCount(ConnectionCounter.CONNECTIONS_ACCEPTED),
            "total_commands_processed:" + metrics.getCount(ConnectionCounter.COMMANDS),
            "rejected_connections:" + metrics.getCount(ConnectionCounter.CONNECTIONS_REJECTED)));
    sections.put(
        "Replication",
        List.of(context.replica().findSession() != null ? "role:master" : "role:slave"));
    sections.put("Cluster", List.of("cluster_enabled:1"));
    return sections;
  }
}
