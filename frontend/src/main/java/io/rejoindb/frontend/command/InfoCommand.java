package io.rejoindb.frontend.command;

import io.rejoindb.connection.command.InfoReply;
import io.rejoindb.connection.command.LocalArguments;
import io.rejoindb.connection.command.LocalCommand;
import io.rejoindb.connection.session.Exchange;
import io.rejoindb.consensus.model.MemberAddress;
import io.rejoindb.frontend.state.ClientState;
import io.rejoindb.frontend.state.LocalReplica;
import io.rejoindb.records.keyspace.KeyspaceUsage;
import io.rejoindb.resp.Reply;
import java.util.concurrent.CompletableFuture;

/** {@code INFO}. */
final class InfoCommand implements LocalCommand.Handler<ClientState> {
  private static final String KEYSPACE = "Keyspace";

  @Override
  public Exchange execute(ClientState client, LocalArguments arguments) {
    InfoReply info = createInfo(client, arguments);
    // The reply with the keyspace describes the state after the connection's earlier commands.
    return info.isRequested(KEYSPACE)
        ? Exchange.ofOrderedReply(
            () -> addKeyspace(createInfo(client, arguments), client.getContext().replica()))
        : Exchange.ofReply(info.toReply());
  }

  /** Omits the keyspace section, which may need a disk read. */
  @Override
  public Reply executeInTransaction(ClientState client, LocalArguments arguments) {
    return createInfo(client, arguments).toReply();
  }

  private static InfoReply createInfo(ClientState client, LocalArguments arguments) {
    MemberAddress self = client.getContext().topology().getSelf();
    return new InfoReply(client, arguments)
        .addLines("Server", "member_name:" + self.name(), "tcp_port:" + self.address().port());
  }

  private static CompletableFuture<Reply> addKeyspace(InfoReply info, LocalReplica replica) {
    return replica
        .fetchUsage()
        .thenApply(usage -> {
          usage.ifPresent(value -> info.addLines(KEYSPACE, describeKeyspace(value)));
          return info.toReply();
        });
  }

  /**
   * Keys with an expiry time are not counted. redis_exporter discards a line without {@code
   * expires}, so -1 stands for unknown.
   */
  private static String[] describeKeyspace(KeyspaceUsage usage) {
    return usage.keyCount() == 0
        ? new String[0]
        : new String[] {"db0:keys=" + usage.keyCount() + ",expires=-1"};
  }
}
