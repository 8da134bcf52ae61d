package io.rejoindb.consensus.recovery;

import io.rejoindb.consensus.model.Timing;
import io.rejoindb.consensus.rejoin.Announcer;
import io.rejoindb.consensus.state.PeerTable;
import io.rejoindb.consensus.state.Timer;
import io.rejoindb.consensus.state.Timers;

/**
 * Confirms that the reporters are still there before a Prepare unproves them, and hears the
 * observers.
 */
final class ProbeRound {

  private final PeerTable peers;
  private final Timing timing;
  private final Announcer announcer;
  private final long probeNumber;

  private final Timer roundTimer;
  private final Timer resendTimer;
  private boolean hasObserverQuorum;

  ProbeRound(Timers timers, PeerTable peers, Announcer announcer, long minTimeout) {

    this.resendTimer = timers.createTimer();
    this.peers = peers;
    this.timing = timers.getTiming();
    this.announcer = announcer;
    this.probeNumber = announcer.drawProbeNumber();
    long observerTimeout = timing.getObserverTimeout().toNanos();
    this.roundTimer =
        timers.startTimer(Math.max(minTimeout, observerTimeout + timing.electionTimeout()));
  }

  void recordObserverQuorum() {
    hasObserverQuorum = true;
  }

  boolean isComplete(Evidence evidence) {
    return hasObserverQuorum
        && evidence.listParticipants().stream()
            .allMatch(other ->
                other.equals(evidence.getOwn()) || peers.hasAnswered(other.peer(), probeNumber));
  }

  boolean hasTimedOut() {
    return !roundTimer.isRunning();
  }

  void sendProbesIfDue() {
    if (!resendTimer.isRunning()) {
      resendTimer.start(timing.heartbeatInterval());
      announcer.sendProbes(probeNumber);
    }
  }
}
