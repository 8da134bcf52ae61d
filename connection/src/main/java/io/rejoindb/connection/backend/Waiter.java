package io.rejoindb.connection.backend;

import io.rejoindb.commands.spec.BlockingCall;
import io.rejoindb.connection.session.Exchange;

/** The registration of a blocked command with the leader that owns its keys. */
public interface Waiter {
  /** Creates a waiter, which calls {@code onWake} on any thread if its keys may have changed. */
  interface Factory {
    Waiter createWaiter(Runnable onWake);
  }

  /**
   * Returns the exchange of an {@code RJ.WAIT} for {@code call}, which registers or renews this
   * waiter.
   */
  Exchange createCheck(BlockingCall call);

  /** Removes the registration, so that the next waiter goes first. */
  void close();
}
