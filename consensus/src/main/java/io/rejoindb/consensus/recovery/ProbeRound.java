package io.rejoindb.consensus.recovery;

import io.rejoindb.consensus.model.Timing;
import io.rejoindb.consensus.port.OutsideWatermarks;
import io.rejoindb.consensus.rejoin.Announcer;
import io.rejoindb.consensus.state.PeerTable;
import io.rejoindb.consensus.state.Timer;
import io.rejoindb.consensus.state.Timers;
import java.time.Duration;
import java.util.function.Consumer;

/** Confirms that the reporters are still there before a Prepare unproves them. */
final class ProbeRound {
  /** How many election timeouts other groups get to answer; a JVM that has just started is slow. */
  private static final int WATERMARK_TIMEOUT_COUNT = 5;

  private final Timers timers;
  private final PeerTable peers;
  private final Timing timing;
  private final Announcer announcer;
  private final long probeNumber;

  private final Timer roundTimer;
  private final Timer resendTimer;
  private boolean hasWatermarks;

  ProbeRound(Timers timers, PeerTable peers, Announcer announcer, long minTimeout) {
    this.timers = timers;
    this.resendTimer = timers.createTimer();
    this.peers = peers;
    this.timing = timers.getTiming();
    this.announcer = announcer;
    this.probeNumber = announcer.drawProbeNumber();
    long watermarkTimeout = getWatermarkTimeout(timing).toNanos();
    this.roundTimer =
        timers.startTimer(Math.max(minTimeout, watermarkTimeout + timing.electionTimeout()));
  }

  static Duration getWatermarkTimeout(Timing timing) {
    return Duration.ofNanos(WATERMARK_TIMEOUT_COUNT * timing.electionTimeout());
  }

  void fetchWatermarks(OutsideWatermarks source, Consumer<OutsideWatermarks.Answers> onFetched) {
    source.fetchWatermarks(
        getWatermarkTimeout(timing),
        answers -> {
          onFetched.accept(answers);
          hasWatermarks = true;
          timers.requestTick();
        });
  }

  boolean isComplete(Evidence evidence) {
    return hasWatermarks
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
