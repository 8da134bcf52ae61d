package io.rejoindb.consensus.election;

import static java.util.Objects.requireNonNull;

import io.rejoindb.consensus.log.LogView;
import io.rejoindb.consensus.model.MemberKind;
import io.rejoindb.consensus.model.Membership;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.model.Quorum;
import io.rejoindb.consensus.model.Reachability;
import io.rejoindb.consensus.model.Report;
import io.rejoindb.consensus.model.Timing;
import io.rejoindb.consensus.port.LeaderCounter;
import io.rejoindb.consensus.state.LeaderContact;
import io.rejoindb.consensus.state.PeerTable;
import io.rejoindb.consensus.state.ReplicaState;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The order in which the voters campaign, so that one usually wins unopposed. The standby is first.
 * Nobody waits for a voter whose log the reports show to be too short.
 */
public final class CandidateOrder {
  private static final int TURNS_PER_HEARTBEAT = 8;

  /** The standby's turn is this much longer, since any other winner would be cold. */
  private static final int STANDBY_TURN_COUNT = 4;

  private final ReplicaState state;
  private final Timing timing;
  private final PeerTable peers;
  private final LeaderContact leaderContact;
  private final LeaderCounter leaderCounter;
  private final LogView log;
  private final Predicate<Peer> isDegraded;

  public CandidateOrder(
      ReplicaState state,
      Timing timing,
      PeerTable peers,
      LeaderContact leaderContact,
      LeaderCounter leaderCounter,
      LogView log,
      Predicate<Peer> isDegraded) {
    this.state = state;
    this.timing = timing;
    this.peers = peers;
    this.leaderContact = leaderContact;
    this.leaderCounter = leaderCounter;
    this.log = log;
    this.isDegraded = isDegraded;
  }

  /** Returns how long after the loss of the leader this process campaigns. */
  long computeDelay(Membership membership) {
    List<PeerTable.PeerReport> voters =
        peers.listRecentReports().stream()
            .filter(other ->
                membership.isVoter(other.name(), other.report().generation())
                    && !other.report().has(Report.Flag.LEADING))
            .toList();
    Comparator<Peer> order =
        Comparator.comparing(this::isAddressUnconfirmed)
            .thenComparing(peer -> !leaderContact.isStandby(peer))
            .thenComparing(peer -> isDegraded.test(peer))
            .thenComparing(
                peer -> requireNonNull(membership.findSeat(peer.name())),
                Comparator.comparingInt(leaderCounter::countLeadersBeside)
                    .thenComparingInt(
                        seat -> membership.getRank(state.getIdentity().group(), seat)));
    int turnCount =
        voters.stream()
            .filter(other ->
                order.compare(other.peer(), state.getSelf()) < 0
                    && mayWin(other.report(), voters, membership))
            .mapToInt(other -> leaderContact.isStandby(other.peer()) ? STANDBY_TURN_COUNT : 1)
            .sum();
    return turnCount * timing.heartbeatInterval() / TURNS_PER_HEARTBEAT;
  }

  /**
   * Returns whether {@code candidate} goes on when it and this process campaign with equal logs.
   */
  boolean winsTie(Peer candidate) {
    if (isAddressUnconfirmed(candidate) != isAddressUnconfirmed(state.getSelf())) {
      return !isAddressUnconfirmed(candidate);
    }
    return leaderContact.isStandby(candidate)
        || (!leaderContact.isStandby(state.getSelf())
            && candidate.name().compareTo(state.getName()) < 0);
  }

  /** Clients may not reach such a leader, as when its host name has moved to its replacement. */
  private boolean isAddressUnconfirmed(Peer peer) {
    Report report = peers.findReport(peer);
    return peer.equals(state.getSelf())
        ? state.getReachability() != Reachability.REACHABLE
        : report != null && report.addressUnconfirmed();
  }

  /** A report's position is current only once its sender has lost the leader. */
  private boolean mayWin(
      Report candidate, List<PeerTable.PeerReport> voters, Membership membership) {
    if (candidate.kind() == MemberKind.WITNESS
        || candidate.has(Report.Flag.LEAVING)
        || candidate.has(Report.Flag.STALLED)) {
      return false;
    }
    long voteCount =
        Stream.concat(
                Stream.of(log.getLastPosition()),
                voters.stream().map(voter -> voter.report().lastPosition()))
            .filter(position -> !position.isAfter(candidate.lastPosition()))
            .count();
    return candidate.leader() != null || voteCount >= Quorum.getSize(membership);
  }
}
