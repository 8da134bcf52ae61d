package io.rejoindb.connection.command;

import io.rejoindb.connection.metrics.CommandStatistics;
import io.rejoindb.connection.metrics.ConnectionCounter;
import io.rejoindb.connection.metrics.ConnectionMetrics;
import io.rejoindb.connection.session.ConnectionContext;
import io.rejoindb.resp.Reply;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** The reply of {@code INFO}: the sections that every back end has, to which it adds its own. */
public final class InfoReply {
  private static final String COMMAND_STATISTICS = "Commandstats";

  private final Map<String, List<String>> linesByTitle = new LinkedHashMap<>();
  private final List<String> requestedTitles;

  public InfoReply(CommandContext client, LocalArguments arguments) {
    requestedTitles = arguments.getKeywordsFrom(1);
    ConnectionContext context = client.getConnectionContext();
    ConnectionMetrics metrics = context.loops().sumMetrics();
    Runtime runtime = Runtime.getRuntime();
    addLines(
        "Server",
        "redis_version:" + ServerIdentity.COMPATIBLE_VERSION,
        "redis_mode:" + (client.isClusterMode() ? "cluster" : "standalone"),
        "server_name:" + ServerIdentity.SERVER_NAME,
        "process_id:" + ProcessHandle.current().pid());
    addLines(
        "Clients",
        "connected_clients:" + context.loops().getConnectionCount(),
        "maxclients:" + context.options().maxConnectionCount(),
        "blocked_clients:" + context.sessions().getBlockedCount());
    addLines(
        "Memory",
        "used_memory:" + (runtime.totalMemory() - runtime.freeMemory()),
        "maxmemory_policy:noeviction",
        "mem_clients_normal:" + context.memoryBudget().getReservedBytes());
    // A process that is not ready holds or redirects requests; clients must not wait for it.
    addLines("Persistence", "loading:0");
    addLines(
        "Stats",
        "total_connections_received:" + metrics.getCount(ConnectionCounter.CONNECTIONS_ACCEPTED),
        "total_commands_processed:" + metrics.getCount(ConnectionCounter.COMMANDS),
        "rejected_connections:" + metrics.getCount(ConnectionCounter.CONNECTIONS_REJECTED));
    addLines("Replication", client.isPrimary() ? "role:master" : "role:slave");
    addLines("Cluster", "cluster_enabled:" + (client.isClusterMode() ? 1 : 0));
    if (isRequested(COMMAND_STATISTICS)) {
      linesByTitle.put(
          COMMAND_STATISTICS,
          CommandStatistics.formatLines(context.loops().listCommandStatistics()));
    }
  }

  public boolean isRequested(String title) {
    return requestedTitles.contains(title.toLowerCase(Locale.ROOT))
        || requestedTitles.contains("all")
        || requestedTitles.contains("everything")
        || (!title.equals(COMMAND_STATISTICS)
            && (requestedTitles.isEmpty() || requestedTitles.contains("default")));
  }

  /** Appends to the section {@code title} if that is requested, and returns this. */
  public InfoReply addLines(String title, String... lines) {
    if (isRequested(title)) {
      linesByTitle.computeIfAbsent(title, _ -> new ArrayList<>()).addAll(List.of(lines));
    }
    return this;
  }

  public Reply toReply() {
    StringBuilder text = new StringBuilder();
    linesByTitle.forEach((title, lines) -> {
      text.append(text.isEmpty() ? "# " : "\r\n# ").append(title).append("\r\n");
      lines.forEach(line -> text.append(line).append("\r\n"));
    });
    return Reply.verbatim(text.toString());
  }
}
