package io.rejoindb.consensus.member;

import io.rejoindb.consensus.log.LogView;
import io.rejoindb.consensus.model.MembershipEntry;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.model.Report;
import io.rejoindb.consensus.port.LeaderHint;
import io.rejoindb.consensus.state.ReplicaContext;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Tells the host when the membership's addresses or the leader that clients should use change. */
final class HostNotifier {
  private final ReplicaContext context;
  private final LogView log;
  private final BooleanSupplier isServing;
  private @Nullable MembershipEntry membership;
  private @Nullable LeaderHint leaderHint;

  HostNotifier(ReplicaContext context, LogView log, BooleanSupplier isServing) {
    this.context = context;
    this.log = log;
    this.isServing = isServing;
  }

  @Nullable LeaderHint getLeaderHint() {
    return leaderHint;
  }

  void review() {
    MembershipEntry latest = log.findLatestMembership();
    if (latest != null
        && (membership == null || !membership.position().equals(latest.position()))) {
      membership = latest;
      context.ports.network().setMembership(latest.membership());
    }
    LeaderHint hint = findLeaderHint();
    if (!Objects.equals(hint, leaderHint)) {
      leaderHint = hint;
      context.ports.listener().onLeaderChanged(hint);
    }
  }

  private @Nullable LeaderHint findLeaderHint() {
    if (isServing.getAsBoolean()) {
      return new LeaderHint(context.getName(), context.identity.address(), context.getTerm());
    }
    Peer leader = context.leaderContact.findLeader();
    Report report = leader == null ? null : context.peers.findReport(leader);
    return leader == null || report == null
        ? null
        : new LeaderHint(leader.name(), report.address(), context.getTerm());
  }
}
