package io.rejoindb.consensus.member;

import io.rejoindb.consensus.leader.Leadership;
import io.rejoindb.consensus.log.LogView;
import io.rejoindb.consensus.model.LeaderHint;
import io.rejoindb.consensus.model.MembershipEntry;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.model.Report;
import io.rejoindb.consensus.port.Network;
import io.rejoindb.consensus.port.ReplicaListener;
import io.rejoindb.consensus.port.StandbyHint;
import io.rejoindb.consensus.state.LeaderContact;
import io.rejoindb.consensus.state.PeerTable;
import io.rejoindb.consensus.state.ReplicaState;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Tells the host when the membership's addresses, the leader or the standby change. */
final class HostNotifier {
  private final ReplicaState state;
  private final PeerTable peers;
  private final LeaderContact leaderContact;
  private final Network network;
  private final ReplicaListener listener;
  private final LogView log;
  private final @Nullable Leadership leadership;
  private @Nullable MembershipEntry membership;
  private @Nullable LeaderHint leaderHint;
  private @Nullable LeaderHint redirectTarget;
  private @Nullable StandbyHint standbyHint;

  HostNotifier(
      ReplicaState state,
      PeerTable peers,
      LeaderContact leaderContact,
      Network network,
      ReplicaListener listener,
      LogView log,
      @Nullable Leadership leadership) {
    this.state = state;
    this.peers = peers;
    this.leaderContact = leaderContact;
    this.network = network;
    this.listener = listener;
    this.log = log;
    this.leadership = leadership;
  }

  @Nullable LeaderHint getLeaderHint() {
    return leaderHint;
  }

  void tick() {
    MembershipEntry latest = log.findLatestMembership();
    if (latest != null
        && (membership == null || !membership.position().equals(latest.position()))) {
      membership = latest;
      network.setMembership(latest.membership());
    }
    leaderHint = findLeaderHint();
    // A former leader's clients connect to its successor during the election, not after it.
    LeaderHint hint =
        leaderHint != null || leadership == null
            ? leaderHint
            : createHint(leadership.findSuccessor());
    if (!Objects.equals(hint, redirectTarget)) {
      redirectTarget = hint;
      listener.onLeaderChanged(hint);
    }
    StandbyHint standby = findStandbyHint();
    if (!Objects.equals(standby, standbyHint)) {
      standbyHint = standby;
      listener.onStandbyChanged(standby);
    }
  }

  private @Nullable StandbyHint findStandbyHint() {
    Peer standby = leaderContact.findStandby();
    if (state.getSelf().equals(standby)) {
      return new StandbyHint(state.getName(), state.getIdentity().address(), true);
    }
    LeaderHint hint = createHint(standby);
    return hint == null ? null : new StandbyHint(hint.name(), hint.address(), false);
  }

  private @Nullable LeaderHint findLeaderHint() {
    if (leadership != null && leadership.isServing()) {
      return new LeaderHint(state.getName(), state.getIdentity().address(), state.getTerm());
    }
    return leadership != null && leadership.isQuorumSilent()
        ? null
        : createHint(leaderContact.findLeader());
  }

  private @Nullable LeaderHint createHint(@Nullable Peer leader) {
    Report report = leader == null ? null : peers.findReport(leader);
    return leader == null || report == null
        ? null
        : new LeaderHint(leader.name(), report.address(), state.getTerm());
  }
}
