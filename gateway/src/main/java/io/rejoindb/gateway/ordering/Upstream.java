package io.rejoindb.gateway.ordering;

import io.rejoindb.client.ReservingListener;

/**
 * Sends calls to the owners of their slots, through redirections, leader changes and slot moves. A
 * write takes effect at most once. Concurrent calls take effect in any order.
 */
public interface Upstream {
  /** A call that has been submitted. */
  interface Call {
    /** Prevents further attempts and the callback. Returns whether a write may still be applied. */
    boolean cancel();

    /** Requests the reply to an answered call again. A write is not applied again. */
    Call repeat(ReservingListener callback);
  }

  /**
   * Starts a call.
   *
   * @param words a command whose keys are in {@code slot}
   * @param callback runs in a later task. A call that has reached its timeout gets {@code
   *     NOTAPPLIED} or {@code UNKNOWNOUTCOME}.
   */
  Call submitCall(byte[][] words, int slot, SlotCommand.Kind kind, ReservingListener callback);

  /** Returns the presumed owner of {@code slot}, or -1. A wrong hint costs only time. */
  int findGroupHint(int slot);

  /** Returns whether calls wait for the presumed owner of {@code slot}, and none succeeds. */
  boolean isGroupStalled(int slot);
}
