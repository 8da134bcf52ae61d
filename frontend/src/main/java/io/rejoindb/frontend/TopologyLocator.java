package io.rejoindb.frontend;

import io.rejoindb.config.SlotRange;
import io.rejoindb.connection.metrics.ConnectionCounter;
import io.rejoindb.connection.metrics.ConnectionMetrics;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.LeaderHint;
import io.rejoindb.records.request.Request;
import io.rejoindb.records.routing.LeaderLocator;
import io.rejoindb.resp.Reply;
import io.rejoindb.topology.Topology;
import java.time.Duration;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Finds the leader of this replica's group in the topology, for the connections of one loop. */
record TopologyLocator(FrontendContext context, ConnectionMetrics metrics)
    implements LeaderLocator {
  @Override
  public @Nullable IntFunction<Reply> findRedirection() {
    Topology topology = context.topology();
    LeaderHint leader = topology.findOwnLeader();
    if (leader == null || leader.address().equals(topology.getSelf().address())) {
      return null;
    }
    return createRedirection(leader.address());
  }

  IntFunction<Reply> createRedirection(Address address) {
    return createRedirection(context.topology(), address);
  }

  static IntFunction<Reply> createRedirection(Topology topology, Address address) {
    return slot ->
        Redirections.createMoved(
            slot == Request.NO_SLOT ? getFirstOwnSlot(topology) : slot, address);
  }

  private static int getFirstOwnSlot(Topology topology) {
    List<SlotRange> ranges = topology.getSlotMap().getRanges(topology.getOwnGroup());
    return ranges.isEmpty() ? 0 : ranges.getFirst().first();
  }

  @Override
  public Duration getHoldTimeout() {
    return context.holdTimeout();
  }

  @Override
  public Reply createNoLeaderError() {
    return Reply.error(
        "NOTAPPLIED no leader of group %s served within %d ms; %s %s"
            .formatted(
                context.topology().getOwnGroup(),
                getHoldTimeout().toMillis(),
                context.topology().getSelf().name(),
                context.replica().describeState()));
  }

  @Override
  public void onHoldStarted() {
    metrics.addCount(ConnectionCounter.HOLDS, 1);
  }
}
