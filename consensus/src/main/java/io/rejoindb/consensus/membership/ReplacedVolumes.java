package io.rejoindb.consensus.membership;

import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.model.Reachability;
import io.rejoindb.consensus.model.Report;
import io.rejoindb.consensus.model.Seat;
import io.rejoindb.consensus.port.Network;
import io.rejoindb.consensus.replication.Progress;
import io.rejoindb.consensus.replication.ProgressTable;
import io.rejoindb.consensus.state.EventEmitter;
import io.rejoindb.consensus.state.Messenger;
import io.rejoindb.consensus.state.PeerTable;
import io.rejoindb.consensus.state.ReplicaState;
import io.rejoindb.consensus.state.Timer;
import io.rejoindb.consensus.state.Timers;
import io.rejoindb.consensus.status.ReplicaEvent;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * Keeps a returning machine from evicting its replacement: a volume that joined the group earlier
 * than the holder's does not take the seat while that process may run. Nor does an erased one at an
 * address that the member has left. This only delays admissions and ends processes that hold no
 * seat, so safety does not depend on it.
 */
public final class ReplacedVolumes {
  /** A holder that has answered beside the newcomer gets this many witness delays to restart. */
  private static final int RESTART_WITNESS_DELAY_COUNT = 10;

  private final ReplicaState state;
  private final Timers timers;
  private final PeerTable peers;
  private final Messenger messenger;
  private final EventEmitter events;
  private final ProgressTable followers;
  private final Network network;
  private final Map<Peer, Timer> dismissalTimers = new HashMap<>();

  /** For each deferred process, when the holder of its seat was last responsive. */
  private final Map<Peer, Long> holderResponseTimes = new HashMap<>();

  public ReplacedVolumes(
      ReplicaState state,
      Timers timers,
      PeerTable peers,
      Messenger messenger,
      EventEmitter events,
      ProgressTable followers,
      Network network) {
    this.network = network;
    this.state = state;
    this.timers = timers;
    this.peers = peers;
    this.messenger = messenger;
    this.events = events;
    this.followers = followers;
  }

  /** Returns whether {@code newcomer} must leave {@code seat} to the replacement of its volume. */
  boolean isDeferred(Progress newcomer, Seat seat) {
    Report report = newcomer.getReport();
    if (newcomer.holds(seat)) {
      return false;
    }
    return hasJoinedEarlier(report, seat)
        ? !hasHolderEnded(seat, report)
        : isNewVolume(report, seat)
            && isAtAbandonedAddress(report, seat)
            && mayHolderRun(newcomer, seat);
  }

  /**
   * Returns whether the member has moved away from the machine of {@code newcomer}, and the address
   * file or DNS has followed it.
   */
  private boolean isAtAbandonedAddress(Report newcomer, Seat seat) {
    if (Objects.equals(newcomer.address(), seat.address())) {
      // Both advertise one host name, which leads to only one of them.
      return newcomer.addressUnconfirmed() && isHolderReachable(seat);
    }
    return newcomer.address().equals(seat.formerAddress())
        && network
            .findListedAddress(seat.name())
            .filter(listed -> listed.equals(seat.address()))
            .isPresent();
  }

  /** Copies of one volume displace each other instead, at growing intervals. */
  private boolean isNewVolume(Report newcomer, Seat seat) {
    return newcomer.history() == null
        || newcomer.joinPosition().isAfter(getHolderJoinPosition(seat));
  }

  private boolean hasJoinedEarlier(Report newcomer, Seat seat) {
    return newcomer.history() != null
        && getHolderJoinPosition(seat).isAfter(newcomer.joinPosition());
  }

  private boolean isHolderReachable(Seat seat) {
    return followers.isSelf(seat)
        ? state.getReachability() == Reachability.REACHABLE
        : peers.findHolderReport(seat).filter(holder -> !holder.addressUnconfirmed()).isPresent();
  }

  private boolean mayHolderRun(Progress newcomer, Seat seat) {
    long responseTime = holderResponseTimes.getOrDefault(newcomer.getPeer(), Timers.MIN_TIME);
    return (!seat.isAbsent() && !seat.vacant() && !hasHolderEnded(seat, newcomer.getReport()))
        || !timers.isDue(
            responseTime + RESTART_WITNESS_DELAY_COUNT * timers.getTiming().witnessDelay());
  }

  /**
   * Dismisses the processes that have been deferred for the absence timeout. Until then, each may
   * be a restart whose predecessor the scheduler has yet to kill.
   */
  void tick() {
    dismissalTimers.keySet().retainAll(peers.getConnectedPeers());
    holderResponseTimes.keySet().retainAll(dismissalTimers.keySet());
    for (Progress progress : followers.getAll()) {
      Peer peer = progress.getPeer();
      Seat seat = followers.getMembership().findSeat(peer.name());
      if (seat == null || !isDeferred(progress, seat)) {
        dismissalTimers.remove(peer);
        continue;
      }
      if (followers.isResponsive(seat) && !hasJoinedEarlier(progress.getReport(), seat)) {
        holderResponseTimes.put(peer, timers.now());
      }
      Timer timer = dismissalTimers.get(peer);
      if (timer == null) {
        dismissalTimers.put(peer, timers.startTimer(timers.getTiming().absenceTimeout()));
        events.emitEvent(
            ReplicaEvent.Kind.JOIN_DEFERRED,
            seat.name(),
            "the volume at "
                + progress.getReport().address()
                + " was replaced by that of the process at "
                + seat.address());
      } else if (!timer.isRunning() && followers.isResponsive(seat)) {
        timer.start(timers.getTiming().electionTimeout());
        messenger.send(peer, new Message.Dismissal(seat));
      }
    }
  }

  /** Returns zero for a seat that is absent or vacant, or whose holder has never reported here. */
  private LogPosition getHolderJoinPosition(Seat seat) {
    return followers.isSelf(seat)
        ? state.getCurrent().joinPosition()
        : peers.findHolderReport(seat).map(Report::joinPosition).orElse(LogPosition.ZERO);
  }

  /** A holder that is merely silent has not ended. It keeps its seat until it becomes absent. */
  private boolean hasHolderEnded(Seat seat, Report newcomer) {
    return !followers.isResponsive(seat)
        && (peers.isGone(seat)
            || (!followers.isConnected(seat) && newcomer.address().equals(seat.address())));
  }
}
