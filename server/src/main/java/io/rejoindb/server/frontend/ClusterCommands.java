package io.rejoindb.server.frontend;

import io.rejoindb.resp.HashSlots;
import io.rejoindb.resp.Reply;
import io.rejoindb.server.gossip.Topology;
import java.util.List;

/** The subcommands of {@code CLUSTER}. */
final class ClusterCommands {
  private ClusterCommands() {}

  static List<LocalCommand> createCommands() {
    return List.of(
        LocalCommand.create(
            "cluster|slots", 2, (client, _) -> client.context.topologyReplies().getSlots()),
        LocalCommand.create(
            "cluster|shards", 2, (client, _) -> client.context.topologyReplies().getShards()),
        LocalCommand.create(
            "cluster|nodes", 2, (client, _) -> client.context.topologyReplies().getNodes()),
        LocalCommand.create(
            "cluster|info", 2, (client, _) -> describeCluster(client.context.topology())),
        LocalCommand.create(
            "cluster|myid",
            2,
            (client, _) -> Reply.bulk(client.context.topologyReplies().getOwnNodeId())),
        LocalCommand.create(
            "cluster|keyslot",
            3,
            (_, words) -> Reply.integer(HashSlots.computeSlot(words.getBytes(2)))));
  }

  /** The state is always ok: ioredis would give up the whole cluster for one group's election. */
  private static Reply describeCluster(Topology topology) {
    int groupCount = topology.getLayout().groupCount();
    long term = topology.getTerm(topology.getOwnGroup()).value();
    List<String> lines =
        List.of(
            "cluster_state:ok",
            "cluster_slots_assigned:" + HashSlots.SLOT_COUNT,
            "cluster_slots_ok:" + HashSlots.SLOT_COUNT,
            "cluster_slots_pfail:0",
            "cluster_slots_fail:0",
            "cluster_known_nodes:" + groupCount * topology.getLayout().groupSize(),
            "cluster_size:" + groupCount,
            "cluster_current_epoch:" + term,
            "cluster_my_epoch:" + term);
    return Reply.verbatim(String.join("\r\n", lines) + "\r\n");
  }
}
