package io.rejoindb.consensus.rejoin;

import io.rejoindb.consensus.log.LogView;
import io.rejoindb.consensus.model.MembershipEntry;
import io.rejoindb.consensus.model.Timing;
import io.rejoindb.consensus.state.EventEmitter;
import io.rejoindb.consensus.state.PeerTable;
import io.rejoindb.consensus.state.ReplicaState;
import io.rejoindb.consensus.state.Timer;
import io.rejoindb.consensus.state.Timers;
import io.rejoindb.consensus.status.ReplicaEvent;
import java.util.ArrayList;
import java.util.List;

/**
 * After a stall, holds back all work until the peers have been asked, so that zombies that wake
 * together learn of their supersession before they act as a quorum. It only ever delays.
 */
public final class StallBarrier {
  private static final int MAX_DEFERRED_MESSAGE_COUNT = 1024;

  private final ReplicaState state;
  private final Timers timers;
  private final PeerTable peers;
  private final EventEmitter events;
  private final Timing timing;
  private final LogView log;
  private final Announcer announcer;
  private final List<Runnable> deferredMessages = new ArrayList<>();
  private boolean active;
  private long probeNumber;
  private final Timer barrierTimer;
  private final Timer probeTimer;

  public StallBarrier(
      ReplicaState state,
      Timers timers,
      PeerTable peers,
      EventEmitter events,
      LogView log,
      Announcer announcer) {
    this.state = state;
    this.timers = timers;
    this.probeTimer = timers.createTimer();
    this.barrierTimer = timers.createTimer();
    this.peers = peers;
    this.events = events;
    this.timing = timers.getTiming();
    this.log = log;
    this.announcer = announcer;
  }

  public boolean isActive() {
    return active;
  }

  public void begin() {
    active = true;
    probeNumber = announcer.drawProbeNumber();
    barrierTimer.start(timing.electionTimeout());
    probeTimer.cancel();
    timers.requestTick();
    events.emitEvent(
        ReplicaEvent.Kind.PROCESS_STALLED,
        "the process was stalled for longer than the election timeout");
  }

  /** Handles a message after the barrier. Beyond the bound it is dropped, and will be resent. */
  public void deferMessage(Runnable handler) {
    if (deferredMessages.size() < MAX_DEFERRED_MESSAGE_COUNT) {
      deferredMessages.add(handler);
    }
  }

  public void tick() {
    if (!active) {
      return;
    }
    if (!barrierTimer.isRunning() || haveAllAnswered()) {
      active = false;
      deferredMessages.forEach(Runnable::run);
      deferredMessages.clear();
    } else if (!probeTimer.isRunning()) {
      probeTimer.start(timing.heartbeatInterval());
      // The report goes first, so that a peer sends any supersession before its answer.
      peers.getConnectedPeers().forEach(peer -> announcer.announceTo(peer, 0));
      announcer.sendProbes(probeNumber);
    }
  }

  private boolean haveAllAnswered() {
    MembershipEntry latest = log.findLatestMembership();
    if (latest == null) {
      return true;
    }
    return latest.membership().seats().stream()
        .filter(seat ->
            !seat.isAbsent()
                && !seat.suspended()
                && !seat.isWitness()
                && !seat.name().equals(state.getName()))
        .allMatch(seat ->
            peers.getConnectedPeers().stream()
                .anyMatch(peer ->
                    peer.name().equals(seat.name()) && peers.hasAnswered(peer, probeNumber)));
  }
}
