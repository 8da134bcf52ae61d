package io.rejoindb.server.balance;

import io.rejoindb.consensus.Replica;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.MembershipEntry;
import io.rejoindb.consensus.model.Role;
import io.rejoindb.consensus.model.Seat;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.consensus.status.ReplicaStatus;
import io.rejoindb.server.gossip.MemberAddress;
import io.rejoindb.server.gossip.Topology;
import io.rejoindb.server.node.NodeHandle;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Lets a leader hand over to a machine with fewer leaders, judging by what gossip has told it.
 *
 * <p>Checks come at random intervals, so that two leaders rarely act on the same counts. A group
 * moves only if its term and membership were the same at the previous check, at least {@code
 * timing.warm_up_time} earlier. Every voter has then run for that long, and a group that is being
 * restarted is left alone. So is one that is short of CPU, where a handover tends to time out.
 */
public final class LeaderBalancer {
  private static final long MIN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private record Tenure(Term term, MembershipEntry membership) {}

  private final NodeHandle node;
  private final Topology topology;
  private final long minIntervalNanos;
  private @Nullable Tenure previousTenure;

  public LeaderBalancer(NodeHandle node, Topology topology) {
    this.node = node;
    this.topology = topology;
    this.minIntervalNanos = Math.max(MIN_INTERVAL_NANOS, node.getConfig().getTiming().warmUpTime());
  }

  /** Checks periodically for as long as the event loop runs. */
  public void start() {
    node.getEventLoop()
        .schedule(
            () ->
                node.callCore(topology.getOwnGroup(), this::transferIfUnbalanced)
                    .whenComplete((_, _) -> start()),
            ThreadLocalRandom.current().nextLong(minIntervalNanos, 2 * minIntervalNanos),
            TimeUnit.NANOSECONDS);
  }

  private boolean transferIfUnbalanced(Replica replica) {
    ReplicaStatus status = replica.getStatus();
    MembershipEntry membership = status.membership();
    Tenure tenure =
        status.serving() && membership != null
            ? new Tenure(status.report().term(), membership)
            : null;
    boolean stable = tenure != null && tenure.equals(previousTenure);
    previousTenure = tenure;
    if (!stable || membership == null || replica.isShortOfCpu()) {
      return false;
    }
    Optional<MemberName> target =
        BalancePolicy.chooseTarget(
            topology.getSelf(), listCandidates(status, membership), topology.getLeaders());
    return target.isPresent() && replica.transferLeadership(target.get()).accepted();
  }

  private static List<MemberAddress> listCandidates(
      ReplicaStatus status, MembershipEntry membership) {
    return status.followers().stream()
        .filter(follower -> follower.role() == Role.VOTER && follower.responsive())
        .<MemberAddress>mapMulti((follower, candidates) -> {
          Seat seat = membership.membership().findSeat(follower.peer().name());
          if (seat != null && !seat.isWitness() && seat.address() != null) {
            candidates.accept(new MemberAddress(seat.name(), seat.address()));
          }
        })
        .toList();
  }
}
