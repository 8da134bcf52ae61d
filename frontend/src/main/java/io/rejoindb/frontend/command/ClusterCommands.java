package io.rejoindb.frontend.command;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.rejoindb.connection.command.LocalArguments;
import io.rejoindb.connection.command.LocalCommand;
import io.rejoindb.connection.library.ClientProfile;
import io.rejoindb.connection.session.Exchange;
import io.rejoindb.frontend.cluster.TopologyReplies;
import io.rejoindb.frontend.state.ClientState;
import io.rejoindb.frontend.state.FrontendContext;
import io.rejoindb.resp.HashSlots;
import io.rejoindb.resp.Reply;
import io.rejoindb.topology.Topology;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** The commands of the Cluster protocol. */
final class ClusterCommands {
  private static final Reply NO_LAYOUT =
      Reply.error("NOTAPPLIED this replica has no data and knows no leader; ask another");
  private static final Reply UNCONFIRMED_MAP =
      Reply.error("NOTAPPLIED no leader has confirmed this replica's slot map; ask another");

  private ClusterCommands() {}

  static List<LocalCommand<ClientState>> createCommands() {
    return List.of(
        createTopologyCommand("cluster|slots", client -> completedFuture(describeSlots(client))),
        createTopologyCommand(
            "cluster|shards",
            client -> completedFuture(client.getContext().topologyReplies()::getShards)),
        createTopologyCommand("cluster|nodes", ClusterCommands::describeNodes),
        LocalCommand.create(
            "cluster|info", 2, (client, _) -> describeCluster(client.getContext().topology())),
        // Followers redirect reads in either mode, so that every read is linearizable.
        LocalCommand.create("readonly", 1, (client, _) -> setReadOnly(client, true)),
        LocalCommand.create("readwrite", 1, (client, _) -> setReadOnly(client, false)),
        LocalCommand.create(
            "asking",
            1,
            (client, _) -> {
              client.startCall();
              client.getPipelineOrder().recordAsking();
              return Reply.OK;
            }),
        LocalCommand.create("cluster|myid", 2, (client, _) -> executeMyId(client)),
        LocalCommand.create(
            "cluster|keyslot",
            3,
            (_, words) -> Reply.integer(HashSlots.computeSlot(words.getBytes(2)))));
  }

  /**
   * With replica reads, redis-py sends a pipeline's reads to other nodes than its writes, which
   * loses their order. So it gets no follower to read from.
   */
  private static Supplier<Reply> describeSlots(ClientState client) {
    TopologyReplies replies = client.getContext().topologyReplies();
    if (client.getProfile() == ClientProfile.REJOINDB) {
      return replies::getRouterSlots;
    }
    // These load their slot maps without READONLY. node-redis follows no ASK in a pipeline, and
    // ioredis would resend a pipeline's read to a follower, behind its later writes.
    if (client.getProfile() == ClientProfile.NODE_REDIS
        || client.getProfile() == ClientProfile.IOREDIS) {
      return replies::getLeaderLastSlots;
    }
    boolean splitsPipelines =
        client.getReadRedirects().isReadOnly() && client.getProfile() == ClientProfile.REDIS_PY;
    return splitsPipelines ? replies::getLeaderSlots : replies::getSlots;
  }

  private static CompletableFuture<Supplier<Reply>> describeNodes(ClientState client) {
    TopologyReplies replies = client.getContext().topologyReplies();
    return client.getProfile() == ClientProfile.LETTUCE
        ? client
            .getLettuceReroutes()
            .confirmOmissions()
            .thenApply(groups -> () -> replies.getNodesWithoutLostLeaders(groups))
        : completedFuture(replies::getNodes);
  }

  private static Reply setReadOnly(ClientState client, boolean isReadOnly) {
    client.getReadRedirects().setReadOnly(isReadOnly);
    client.getPipelineOrder().recordBoundary();
    return Reply.OK;
  }

  private static Reply executeMyId(ClientState client) {
    client.getLettuceReroutes().recordNodeIdRequest();
    return Reply.bulk(client.getContext().topologyReplies().getOwnNodeId());
  }

  /** A client that got too few groups would omit the others from SCAN and FLUSHALL. */
  private static LocalCommand<ClientState> createTopologyCommand(
      String name, Function<ClientState, CompletableFuture<Supplier<Reply>>> replySelector) {
    return new LocalCommand<>(
        name,
        2,
        LocalCommand.Kind.ORDINARY,
        new LocalCommand.Handler<>() {
          @Override
          public Exchange execute(ClientState client, LocalArguments arguments) {
            if (client.getProfile() == ClientProfile.REJOINDB) {
              return Exchange.ofReply(executeInTransaction(client, arguments));
            }
            FrontendContext context = client.getContext();
            return Exchange.ofFutureReply(
                context
                    .replica()
                    .confirmSlotMap(Set.of())
                    .thenCombine(
                        replySelector.apply(client),
                        (isConfirmed, slotMap) ->
                            isConfirmed ? getValidatedMap(context, slotMap) : UNCONFIRMED_MAP));
          }

          @Override
          public Reply executeInTransaction(ClientState client, LocalArguments arguments) {
            FrontendContext context = client.getContext();
            // Only the omissions of CLUSTER NODES can be pending.
            return getValidatedMap(
                context, replySelector.apply(client).getNow(context.topologyReplies()::getNodes));
          }
        });
  }

  /** A process on a refused volume learns of its leader only through gossip. */
  private static Reply getValidatedMap(FrontendContext context, Supplier<Reply> slotMap) {
    return context.replica().isLayoutValidated() || context.topology().hasOwnGroupView()
        ? slotMap.get()
        : NO_LAYOUT;
  }

  /** The state is always ok: ioredis would give up the whole cluster for one group's election. */
  private static Reply describeCluster(Topology topology) {
    int groupCount = topology.listGroups().size();
    long term = topology.getTerm(topology.getOwnGroup()).value();
    List<String> lines =
        List.of(
            "cluster_state:ok",
            "cluster_slots_assigned:" + HashSlots.SLOT_COUNT,
            "cluster_slots_ok:" + HashSlots.SLOT_COUNT,
            "cluster_slots_pfail:0",
            "cluster_slots_fail:0",
            "cluster_known_nodes:" + groupCount * topology.getLayout().groupSize(),
            "cluster_size:" + topology.getSlotMap().getOwners().size(),
            "cluster_current_epoch:" + term,
            "cluster_my_epoch:" + term);
    return Reply.verbatim(String.join("\r\n", lines) + "\r\n");
  }
}
