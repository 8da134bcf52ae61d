package io.rejoindb.consensus.port;

import io.rejoindb.consensus.model.ClockAgreement;
import io.rejoindb.consensus.model.LeaderHint;
import io.rejoindb.consensus.status.ReplicaEvent;
import org.jspecify.annotations.Nullable;

/** What the core tells its host. */
public interface ReplicaListener {
  /** This replica leads, and accepts proposals and reads under {@code session}. */
  void onServingStarted(ServingSession session);

  /** The session has ended. Its proposals still get their outcomes. */
  void onServingStopped();

  /**
   * The process that clients should be sent to has changed: the serving leader, or the candidate
   * that this replica has handed over to. It is null if neither is known.
   */
  void onLeaderChanged(@Nullable LeaderHint leader);

  /** The leader has named another standby, or none. The last one stays until a leader is heard. */
  default void onStandbyChanged(@Nullable StandbyHint standby) {}

  void onEvent(ReplicaEvent event);

  /** This leader has a new agreement on the time, or null until it has fresh samples. */
  default void onClockAgreementChanged(@Nullable ClockAgreement agreement) {}

  /** This process's wall clock is {@code skewMicros} ahead of the data voters' median. */
  default void onClockSkewMeasured(long skewMicros) {}

  /** The core has stopped for good and ignores all further calls. */
  void onStopped(StopReason reason, String detail);
}
