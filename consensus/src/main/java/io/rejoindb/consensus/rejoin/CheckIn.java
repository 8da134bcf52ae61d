package io.rejoindb.consensus.rejoin;

import io.rejoindb.consensus.log.LogView;
import io.rejoindb.consensus.model.MembershipEntry;
import io.rejoindb.consensus.state.ReplicaContext;
import io.rejoindb.consensus.status.ReplicaEvent;
import java.util.ArrayList;
import java.util.List;

/**
 * After a stall, holds back all work until the peers have been asked, so that zombies that wake
 * together learn of their supersession before they act as a quorum. It only ever delays.
 */
public final class CheckIn {
  private static final int MAX_DEFERRED_MESSAGE_COUNT = 1024;

  private final ReplicaContext context;
  private final LogView log;
  private final Announcer announcer;
  private final List<Runnable> deferredMessages = new ArrayList<>();
  private boolean active;
  private long probeNumber;
  private long deadline;
  private long nextProbeTime;

  public CheckIn(ReplicaContext context, LogView log, Announcer announcer) {
    this.context = context;
    this.log = log;
    this.announcer = announcer;
  }

  public boolean isActive() {
    return active;
  }

  public void begin() {
    active = true;
    probeNumber = announcer.drawProbeNumber();
    deadline = context.timers.now() + context.timing.electionTimeout();
    nextProbeTime = context.timers.now();
    context.timers.requestReview();
    context.emitEvent(
        ReplicaEvent.Kind.CHECK_IN_STARTED,
        "the process was stalled for longer than the election timeout");
  }

  /** Handles a message after the check-in. Beyond the bound it is dropped, and will be resent. */
  public void deferMessage(Runnable handler) {
    if (deferredMessages.size() < MAX_DEFERRED_MESSAGE_COUNT) {
      deferredMessages.add(handler);
    }
  }

  public void review() {
    if (!active) {
      return;
    }
    if (context.timers.isDue(deadline) || haveAllAnswered()) {
      active = false;
      deferredMessages.forEach(Runnable::run);
      deferredMessages.clear();
    } else if (context.timers.isDue(nextProbeTime)) {
      nextProbeTime = context.timers.now() + context.timing.heartbeatInterval();
      context.timers.scheduleReview(nextProbeTime);
      // The report goes first, so that a peer sends any supersession before its answer.
      context.peers.getConnectedPeers().forEach(peer -> announcer.announceTo(peer, 0));
      announcer.sendProbes(probeNumber);
    }
  }

  private boolean haveAllAnswered() {
    MembershipEntry latest = log.findLatestMembership();
    if (latest == null) {
      return true;
    }
    return latest.membership().seats().stream()
        .filter(
            seat -> !seat.isAbsent() && !seat.isWitness() && !seat.name().equals(context.getName()))
        .allMatch(seat ->
            context.peers.getConnectedPeers().stream()
                .anyMatch(peer ->
                    peer.name().equals(seat.name())
                        && context.peers.hasAnswered(peer, probeNumber)));
  }
}
