package io.rejoindb.consensus.recovery;

import io.rejoindb.consensus.model.MemberKind;
import io.rejoindb.consensus.port.ReplicaStorage;
import io.rejoindb.consensus.state.PeerTable;
import io.rejoindb.consensus.state.Timer;
import io.rejoindb.consensus.state.Timers;
import java.time.Duration;

/**
 * Verifies the volume from which a recovery is to be forced. The other members set their data aside
 * before they copy it, so the copy would find corruption too late.
 */
public final class SourceVerification {
  /** Exceeds a round of {@code force-recover} in which requests to silent processes time out. */
  private static final long VALIDITY_NANOS = Duration.ofMinutes(1).toNanos();

  private final ReplicaStorage storage;
  private final Timer validityTimer;
  private boolean isRunning;
  private boolean wasIncomplete;

  public SourceVerification(ReplicaStorage storage, Timers timers) {
    this.storage = storage;
    this.validityTimer = timers.createTimer();
  }

  /** Returns whether a verification has succeeded recently. Each success counts once. */
  boolean consumeResult() {
    boolean isValid = validityTimer.isRunning();
    validityTimer.cancel();
    return isValid;
  }

  /**
   * Starts a verification unless one is running, and returns a description. A corrupt store beside
   * a whole log can still fail during the copy, so it passes only if no other member has that log.
   */
  String startIfIdle(Evidence evidence) {
    if (!isRunning) {
      isRunning = true;
      storage.verifyFiles(hasOtherHolder(evidence), this::onFinished);
    }
    return "verifying its store and log"
        + (wasIncomplete ? "; the last attempt was incomplete, so check its free space" : "");
  }

  private static boolean hasOtherHolder(Evidence evidence) {
    PeerTable.PeerReport own = evidence.getOwn();
    return evidence
        .findBestLog(other ->
            !other.equals(own)
                && other.report().kind() == MemberKind.DATA
                && other.report().representsMember()
                && other.report().lastPosition().equals(own.report().lastPosition()))
        .isPresent();
  }

  private void onFinished(boolean isComplete) {
    isRunning = false;
    wasIncomplete = !isComplete;
    if (isComplete) {
      validityTimer.start(VALIDITY_NANOS);
    }
  }
}
