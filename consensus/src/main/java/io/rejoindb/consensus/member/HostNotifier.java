package io.rejoindb.consensus.member;

import io.rejoindb.consensus.leader.Leadership;
import io.rejoindb.consensus.log.LogView;
import io.rejoindb.consensus.model.MembershipEntry;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.model.Report;
import io.rejoindb.consensus.port.LeaderHint;
import io.rejoindb.consensus.state.ReplicaContext;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Tells the host when the membership's addresses or the leader that clients should use change. */
final class HostNotifier {
  private final ReplicaContext context;
  private final LogView log;
  private final @Nullable Leadership leadership;
  private @Nullable MembershipEntry membership;
  private @Nullable LeaderHint leaderHint;
  private @Nullable LeaderHint redirectTarget;

  HostNotifier(ReplicaContext context, LogView log, @Nullable Leadership leadership) {
    this.context = context;
    this.log = log;
    this.leadership = leadership;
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
    leaderHint = findLeaderHint();
    // A former leader's clients connect to its successor during the election, not after it.
    LeaderHint hint =
        leaderHint != null || leadership == null
            ? leaderHint
            : createHint(leadership.findSuccessor());
    if (!Objects.equals(hint, redirectTarget)) {
      redirectTarget = hint;
      context.ports.listener().onLeaderChanged(hint);
    }
  }

  private @Nullable LeaderHint findLeaderHint() {
    if (leadership != null && leadership.isServing()) {
      return new LeaderHint(context.getName(), context.identity.address(), context.getTerm());
    }
    return leadership != null && leadership.isQuorumSilent()
        ? null
        : createHint(context.leaderContact.findLeader());
  }

  private @Nullable LeaderHint createHint(@Nullable Peer leader) {
    Report report = leader == null ? null : context.peers.findReport(leader);
    return leader == null || report == null
        ? null
        : new LeaderHint(leader.name(), report.address(), context.getTerm());
  }
}
