package io.rejoindb.client;

/** A call of a {@link RoutingEngine}. Confined to the engine's event loop. */
public interface CallHandle {
  /**
   * Ends an incomplete call: it makes no further attempt, and its listener is not called.
   *
   * @return whether the call is a write that has taken effect or still may
   */
  boolean cancel();
}
