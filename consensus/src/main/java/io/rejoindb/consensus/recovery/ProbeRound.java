package io.rejoindb.consensus.recovery;

import io.rejoindb.consensus.model.Watermark;
import io.rejoindb.consensus.rejoin.Announcer;
import io.rejoindb.consensus.state.ReplicaContext;
import java.time.Duration;
import java.util.function.Consumer;

/** Confirms that the reporters are still there before a Prepare unproves them. */
final class ProbeRound {
  /** How many election timeouts other groups get to answer; a JVM that has just started is slow. */
  private static final int WATERMARK_TIMEOUT_COUNT = 5;

  private final ReplicaContext context;
  private final Announcer announcer;
  private final long probeNumber;
  private final long watermarkTimeout;
  private final long deadline;
  private long resendTime;
  private boolean hasWatermarks;

  ProbeRound(ReplicaContext context, Announcer announcer, long minTimeout) {
    this.context = context;
    this.announcer = announcer;
    this.probeNumber = announcer.drawProbeNumber();
    this.watermarkTimeout = WATERMARK_TIMEOUT_COUNT * context.timing.electionTimeout();
    this.deadline =
        context.timers.now()
            + Math.max(minTimeout, watermarkTimeout + context.timing.electionTimeout());
  }

  void fetchWatermarks(Consumer<Watermark> onWatermark) {
    context
        .ports
        .watermarks()
        .fetchWatermarks(
            Duration.ofNanos(watermarkTimeout),
            watermarks -> {
              watermarks.forEach(onWatermark);
              hasWatermarks = true;
              context.timers.requestReview();
            });
  }

  boolean isComplete(Evidence evidence) {
    return hasWatermarks
        && evidence.listParticipants().stream()
            .allMatch(other ->
                other.equals(evidence.getOwn())
                    || context.peers.hasAnswered(other.peer(), probeNumber));
  }

  boolean hasTimedOut() {
    return context.timers.isDue(deadline);
  }

  void sendProbesIfDue() {
    if (context.timers.isDue(resendTime)) {
      resendTime = context.timers.now() + context.timing.heartbeatInterval();
      announcer.sendProbes(probeNumber);
    }
  }
}
