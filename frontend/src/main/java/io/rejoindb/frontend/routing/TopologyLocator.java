package io.rejoindb.frontend.routing;

import io.rejoindb.connection.metrics.ConnectionCounter;
import io.rejoindb.connection.metrics.ConnectionMetrics;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.LeaderHint;
import io.rejoindb.frontend.cluster.Redirections;
import io.rejoindb.frontend.state.FrontendContext;
import io.rejoindb.records.routing.LeaderLocator;
import io.rejoindb.resp.Reply;
import io.rejoindb.topology.Topology;
import java.time.Duration;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Finds the leader of this replica's group in the topology, for the connections of one loop. */
public record TopologyLocator(FrontendContext context, ConnectionMetrics metrics)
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

  public IntFunction<Reply> createRedirection(Address address) {
    return Redirections.createRedirection(context.topology(), address);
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
