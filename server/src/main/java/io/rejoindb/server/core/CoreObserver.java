package io.rejoindb.server.core;

import io.rejoindb.consensus.port.StopReason;
import io.rejoindb.server.node.CoreView;

/** What the owner of a {@link Core} reacts to. Called on the event loop. */
public interface CoreObserver {
  /** The view has changed. It is published to other threads after this call. */
  default void onViewChanged(CoreView previous, CoreView current) {}

  /** The core has stopped itself. */
  void onStopped(StopReason reason, String detail);
}
