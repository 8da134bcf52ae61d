package io.rejoindb.client;

import io.rejoindb.resp.Reply;
import java.util.function.Consumer;

/** How a {@link SearchRouter} reaches the groups. All calls and callbacks are on one thread. */
public interface SearchTransport {
  /** Like {@link RoutingEngine#submitLarge}. The listener keeps no reference to the reply. */
  void submit(byte[][] words, int slot, boolean isWrite, Consumer<Reply> listener);

  /** Like {@link #submit}, for a read that should not wait behind slow calls. */
  void submitSmallRead(byte[][] words, int slot, Consumer<Reply> listener);

  /** Like {@link #submitSmallRead}, for a read that may be pending when its command has ended. */
  default void submitDetachedRead(byte[][] words, int slot, Consumer<Reply> listener) {
    submitSmallRead(words, slot, listener);
  }

  CatalogCache getCatalogCache();

  /** See {@link RoutingEngine#findGroupHint}. */
  int findGroupHint(int slot);

  void scheduleTask(long delayNanos, Runnable task);

  long drawRandomLong();
}
