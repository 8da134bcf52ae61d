package io.rejoindb.client;

import io.rejoindb.resp.Reply;
import java.util.function.Consumer;

/** A call of a {@link RoutingEngine}. Confined to the engine's event loop. */
public interface CallHandle {
  /**
   * Ends an incomplete call: it makes no further attempt, and its listener is not called.
   *
   * @return whether the call is a write that has taken effect or still may
   */
  boolean cancel();

  /**
   * Sends a call that has got its reply again, for a caller that could not keep that reply. A write
   * keeps its token, so it gets the same reply and is not applied again. From 5 minutes after the
   * first call, when the token may be forgotten, it gets {@code UNKNOWNOUTCOME} instead.
   */
  CallHandle repeat(Consumer<Reply> listener);
}
