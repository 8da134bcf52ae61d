package io.rejoindb.server.balance;

import io.rejoindb.consensus.Replica;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberAddress;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.MembershipEntry;
import io.rejoindb.consensus.model.Role;
import io.rejoindb.consensus.model.Seat;
import io.rejoindb.consensus.status.ReplicaStatus;
import io.rejoindb.server.gossip.Topology;
import io.rejoindb.server.node.NodeHandle;
import java.nio.file.Path;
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
  private final StealMonitor stealMonitor = new StealMonitor(Path.of("/proc/stat"));

  public LeaderBalancer(NodeHandle node, Topology topology, LeaderSpreadCache spreadCache) {
    this.node = node;
    this.group = topology.getOwnGroup();
    this.spreadCache = spreadCache;
    this.policy =
        new BalancePolicy(
            group, topology.getSelf(), node.getConfig().getTiming().warmUpTime(), new Random());
  }

  /** Checks periodically for as long as the event loop runs. */
  public void start() {
    node.getEventLoop()
        .schedule(
            () -> node.callCore(group, this::runCheck).whenComplete((_, _) -> start()),
            policy.drawCheckInterval(),
            TimeUnit.NANOSECONDS);
  }

  /** Runs on followers too, whose elections and reports depend on the machine's load. */
  private boolean runCheck(Replica replica) {
    boolean isContended = stealMonitor.checkContention(System.nanoTime());
    replica.setMachineContended(isContended);
    return transferIfUnbalanced(replica, isContended);
  }

  private boolean transferIfUnbalanced(Replica replica, boolean isContended) {
    ReplicaStatus status = replica.getStatus();
    MembershipEntry membership = status.membership();
    if (!status.serving() || membership == null) {
      return false;
    }
    var state =
        new BalancePolicy.LeaderState(
            new BalancePolicy.StablePeriod(status.report().term(), membership.index()),
            listCandidates(replica, status, membership),
            replica.isShortOfCpu(),
            isContended);
    Optional<MemberName> target =
        policy
            .chooseTarget(state, spreadCache.getSpread(), System.nanoTime())
            .map(MemberAddress::name);
    return target.isPresent() && replica.transferLeadership(target.get()).accepted();
  }

  private static List<MemberAddress> listCandidates(
      Replica replica, ReplicaStatus status, MembershipEntry membership) {
    return status.followers().stream()
        .filter(follower -> follower.role() == Role.VOTER && follower.responsive())
        .filter(follower -> replica.isPeerWarm(follower.peer()))
        .<MemberAddress>mapMulti((follower, candidates) -> {
          Seat seat = membership.membership().findSeat(follower.peer().name());
          if (seat != null && !seat.isWitness() && seat.address() != null) {
            candidates.accept(new MemberAddress(seat.name(), seat.address()));
          }
        })
        .toList();
  }
}
