package io.rejoindb.server.core;

import io.rejoindb.consensus.model.ClockAgreement;
import io.rejoindb.consensus.port.StopReason;
import io.rejoindb.server.node.CoreView;
import org.jspecify.annotations.Nullable;

/** What the owner of a {@link Core} reacts to. Called on the event loop. */
public interface CoreObserver {
  /** The view has changed. It is published to other threads after this call. */
  default void onViewChanged(CoreView previous, CoreView current) {}

  default void onClockAgreementChanged(@Nullable ClockAgreement agreement) {}

  default void onClockSkewMeasured(long skewMicros) {}

  /** The core has stopped itself. */
  void onStopped(StopReason reason, String detail);
}
