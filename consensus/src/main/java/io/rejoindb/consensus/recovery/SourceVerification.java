package io.rejoindb.consensus.recovery;

import io.rejoindb.consensus.port.ReplicaStorage;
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

  /** Starts a verification unless one is running, and returns a description. */
  String startIfIdle() {
    if (!isRunning) {
      isRunning = true;
      storage.verifyFiles(this::onFinished);
    }
    return "verifying its store and log"
        + (wasIncomplete ? "; the last attempt was incomplete, so check its free space" : "");
  }

  private void onFinished(boolean isComplete) {
    isRunning = false;
    wasIncomplete = !isComplete;
    if (isComplete) {
      validityTimer.start(VALIDITY_NANOS);
    }
  }
}
