package io.rejoindb.server.balance;

import static java.util.Objects.requireNonNull;

import io.rejoindb.consensus.Replica;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberAddress;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.MembershipEntry;
import io.rejoindb.consensus.status.ReplicaStatus;
import io.rejoindb.server.node.NodeHandle;
import io.rejoindb.topology.Topology;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.TimeUnit;

/** Runs the {@link BalancePolicy} on the core's status and on the views that gossip has spread. */
public final class LeaderBalancer {
  private final NodeHandle node;
  private final GroupId group;
  private final LeaderSpreadCache spreadCache;
  private final BalancePolicy policy;

  public LeaderBalancer(NodeHandle node, Topology topology, LeaderSpreadCache spreadCache) {
    this.node = node;
    this.group = topology.getOwnGroup();
    this.spreadCache = spreadCache;
    this.policy =
        new BalancePolicy(group, topology.getSelf(), node.getConfig().getTiming(), new Random());
  }

  /** Checks periodically for as long as the event loop runs. */
  public void start() {
    node.getEventLoop()
        .schedule(
            () -> node.callCore(group, this::runCheck).whenComplete((_, _) -> start()),
            policy.drawCheckInterval(),
            TimeUnit.NANOSECONDS);
  }

  /** Runs on followers too, so that a new leader knows of a rolling restart. */
  private boolean runCheck(Replica replica) {
    ReplicaStatus status = replica.getStatus();
    MembershipEntry membership = status.membership();
    if (membership == null) {
      return false;
    }
    List<MemberName> targets = status.serving() ? replica.listBalancingTargets() : List.of();
    List<MemberAddress> candidates =
        membership.membership().seats().stream()
            .filter(seat -> targets.contains(seat.name()))
            .map(seat -> new MemberAddress(seat.name(), requireNonNull(seat.address())))
            .toList();
    Optional<BalancePolicy.Move> move =
        policy.chooseMove(
            new BalancePolicy.StablePeriod(status.report().term(), membership.index()),
            candidates,
            spreadCache.getSpread(),
            System.nanoTime());
    MemberName target = move.map(found -> found.target().name()).orElse(null);
    replica.setPreferredStandby(target);
    return move.isPresent() && move.get().isDue() && replica.transferLeadership(target).accepted();
  }
}
