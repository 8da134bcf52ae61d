package io.rejoindb.consensus.leader;

import static java.util.Objects.requireNonNull;

import io.rejoindb.consensus.health.LeaderHealth;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.model.Reachability;
import io.rejoindb.consensus.model.Report;
import io.rejoindb.consensus.model.Role;
import io.rejoindb.consensus.model.Seat;
import io.rejoindb.consensus.model.Timing;
import io.rejoindb.consensus.port.LeaderCounter;
import io.rejoindb.consensus.replication.Progress;
import io.rejoindb.consensus.replication.ProgressTable;
import io.rejoindb.consensus.state.EventEmitter;
import io.rejoindb.consensus.state.PeerTable;
import io.rejoindb.consensus.state.ReplicaState;
import io.rejoindb.consensus.state.Timers;
import io.rejoindb.consensus.status.ReplicaEvent;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Names the leader's successor for one term. A new standby has to be connected to, so one that can
 * lead is replaced only by a voter that has ranked strictly higher for a while, or by the previous
 * standby after its restart.
 */
public final class StandbySelector {
  private static final int SWITCH_DELAYS_PER_WARM_UP = 5;

  /** Uptimes within this time count as equal. A restart and its checks take longer. */
  private static final long TIE_RESOLUTION = Duration.ofMillis(500).toNanos();

  private final ReplicaState state;
  private final Timers timers;
  private final PeerTable peers;
  private final EventEmitter events;
  private final LeaderCounter leaderCounter;
  private final LeaderHealth health;
  private final ProgressTable followers;

  private @Nullable Progress standby;
  private @Nullable MemberName preferredName;
  private @Nullable Peer failedTarget;

  /** The last standby that ceased to be a candidate, until its member is named again. */
  private @Nullable Peer lostStandby;

  private long outrankedSinceTime = Timers.NEVER;
  private long lastSelectionTime;

  public StandbySelector(
      ReplicaState state,
      Timers timers,
      PeerTable peers,
      EventEmitter events,
      LeaderCounter leaderCounter,
      LeaderHealth health,
      ProgressTable followers) {
    this.state = state;
    this.timers = timers;
    this.peers = peers;
    this.events = events;
    this.leaderCounter = leaderCounter;
    this.health = health;
    this.followers = followers;
    this.lastSelectionTime = timers.now(); // All voters answer before the first selection.
  }

  @Nullable Progress findStandby() {
    return standby;
  }

  void setStandby(@Nullable Progress voter) {
    if (voter != null && !voter.equals(standby)) {
      events.emitEvent(
          ReplicaEvent.Kind.STANDBY_NAMED, voter.getPeer().name(), "term " + state.getTerm());
    }
    standby = voter;
    outrankedSinceTime = Timers.NEVER;
  }

  void setPreferredName(@Nullable MemberName name) {
    preferredName = name;
  }

  /** Ranks {@code target} last, because it did not take over. */
  void recordFailure(Peer target) {
    failedTarget = target;
  }

  List<MemberName> listBalancingTargets() {
    return inferRestartOrder().isRollInProgress()
        ? List.of()
        : listCandidates().stream()
            .map(Progress::getPeer)
            .filter(peer -> !health.isDegraded(peer) && !health.wasDegradedAsLeader(peer))
            .map(Peer::name)
            .toList();
  }

  /** Returns why a healthier voter should take over now, or null. */
  @Nullable String findHandoverReason() {
    if (state.getReachability() == Reachability.UNREACHABLE
        && listCandidates().stream().anyMatch(StandbySelector::isReachable)) {
      return "the leader's advertised address does not lead to it";
    }
    String reason = health.findHandoverReason();
    return reason != null
            && listCandidates().stream().anyMatch(voter -> !health.isDegraded(voter.getPeer()))
        ? reason
        : null;
  }

  /**
   * Returns the voters that could take over now. Those whose address is unconfirmed count only if
   * no other member can serve, as in a network where no advertised address is open to the peers.
   */
  List<Progress> listCandidates() {
    List<Progress> voters = listCaughtUpVoters();
    List<Progress> reachableVoters = voters.stream().filter(StandbySelector::isReachable).toList();
    boolean canServe =
        state.getReachability() == Reachability.REACHABLE
            && !state.isLeaving()
            && !state.isStorageStalled();
    return canServe || !reachableVoters.isEmpty() ? reachableVoters : voters;
  }

  private List<Progress> listCaughtUpVoters() {
    return followers.listResponsiveVoters().stream()
        .filter(voter ->
            !voter.isWitness() && voter.isCaughtUp() && voter.getReport().has(Report.Flag.PROVEN))
        .toList();
  }

  /** Returns the standby, unless its store lags and that of another candidate does not. */
  Optional<Progress> findHandoverTarget() {
    return listCandidates().stream()
        .min(
            compareFitness()
                .thenComparing(StandbySelector::isCold)
                .thenComparing(voter -> !voter.equals(standby))
                .thenComparing(compareRanks())
                .thenComparing(compareEquals()));
  }

  void tick() {
    Timing timing = timers.getTiming();
    if (!timers.isDue(lastSelectionTime + 2 * timing.heartbeatInterval())) {
      return;
    }
    lastSelectionTime = timers.now();
    List<Progress> candidates = listCandidates();
    Comparator<Progress> ranks = compareRanks();
    Progress best = candidates.stream().min(ranks.thenComparing(compareEquals())).orElse(null);
    Progress returned = candidates.stream().filter(this::isRestartedStandby).findAny().orElse(null);
    if (returned != null && best != null && ranks.compare(best, returned) == 0) {
      // A rolling restart that repeats its order reaches the interim standby first.
      lostStandby = null;
      setStandby(returned);
    } else if (standby == null || (!candidates.contains(standby) && !mayWaitForCpu(standby))) {
      lostStandby = standby == null ? lostStandby : standby.getPeer();
      setStandby(best);
    } else if (best != null && candidates.contains(standby) && ranks.compare(best, standby) == 0) {
      outrankedSinceTime = Timers.NEVER;
    } else {
      outrankedSinceTime = Math.min(outrankedSinceTime, timers.now());
      if (standby.getPeer().equals(failedTarget)
          || timers.isDue(outrankedSinceTime + timing.warmUpTime() / SWITCH_DELAYS_PER_WARM_UP)) {
        setStandby(best);
      }
    }
  }

  private boolean isRestartedStandby(Progress voter) {
    return lostStandby != null
        && voter.getPeer().name().equals(lostStandby.name())
        && !voter.getPeer().equals(lostStandby);
  }

  /** On saturated machines every voter lags at times, and each new standby adds to the load. */
  private boolean mayWaitForCpu(Progress voter) {
    return timers.isCpuSaturated()
        && followers.getAll().contains(voter)
        && followers.getRole(voter) == Role.VOTER
        && !voter.getReport().has(Report.Flag.LEAVING);
  }

  private Comparator<Progress> compareFitness() {
    return Comparator.comparing((Progress voter) -> health.isDegraded(voter.getPeer()))
        .thenComparing(voter -> voter.getPeer().equals(failedTarget))
        .thenComparing(voter -> health.wasDegradedAsLeader(voter.getPeer()));
  }

  /** A member that has restarted keeps the leadership for the rest of a rolling restart. */
  private Comparator<Progress> compareRanks() {
    RestartOrder restarts = inferRestartOrder();
    return compareFitness()
        .thenComparing(voter -> !voter.getPeer().name().equals(preferredName))
        .thenComparing(voter -> !restarts.hasRestarted(getUptime(voter)))
        .thenComparing(voter -> health.isSlow(voter.getPeer()))
        .thenComparingInt(
            voter -> leaderCounter.countLeadersBeside(getSeat(voter.getPeer().name())));
  }

  /**
   * A rolling restart that repeats the last order reaches the member that started just before the
   * leader, or else the youngest, last after the leader. After a cold start, one in ascending or
   * descending seat order reaches the farthest seat last.
   */
  private Comparator<Progress> compareEquals() {
    List<Seat> seats = followers.getMembership().seats();
    int ownIndex = seats.indexOf(getSeat(state.getName()));
    long maxUptime = streamFollowerUptimes().max().orElse(0);
    return Comparator.comparing(StandbySelector::isCold)
        .thenComparing(voter -> getUptime(voter) < timers.now() + TIE_RESOLUTION)
        .thenComparingLong(voter -> (getUptime(voter) - maxUptime) / TIE_RESOLUTION)
        .thenComparingInt(
            voter -> -Math.abs(seats.indexOf(getSeat(voter.getPeer().name())) - ownIndex));
  }

  private RestartOrder inferRestartOrder() {

    return new RestartOrder(
        LongStream.concat(LongStream.of(timers.now()), streamFollowerUptimes()),
        timers.getTiming());
  }

  private LongStream streamFollowerUptimes() {
    return followers.getAll().stream()
        .filter(progress -> !progress.isWitness())
        .mapToLong(this::getUptime);
  }

  private long getUptime(Progress progress) {
    return peers.getUptime(progress.getPeer());
  }

  private Seat getSeat(MemberName name) {
    return requireNonNull(followers.getMembership().findSeat(name));
  }

  private static boolean isReachable(Progress voter) {
    return !voter.getReport().addressUnconfirmed();
  }

  private static boolean isCold(Progress voter) {
    return !voter.getReport().has(Report.Flag.WARM);
  }
}
