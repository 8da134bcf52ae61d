package io.rejoindb.records;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * Lets the connections of one thread share a wait at the read barrier, so that a pass over many
 * sockets costs one hand-off to the core and one back. Confined to that thread.
 */
final class SharedReadRound {
  private final ReadBarrier barrier;
  private final Executor executor;

  private List<ReadBarrier.Listener> joinedListeners = new ArrayList<>();

  SharedReadRound(ReadBarrier barrier, Executor executor) {
    this.barrier = barrier;
    this.executor = executor;
  }

  /** Like {@link ReadBarrier#await}, but {@code listener} is called on this thread. */
  void join(ReadBarrier.Listener listener) {
    if (joinedListeners.isEmpty()) {
      executor.execute(this::startRound);
    }
    joinedListeners.add(listener);
  }

  /** The confirmation must begin after every read of the round has arrived, so none joins later. */
  private void startRound() {
    List<ReadBarrier.Listener> listeners = joinedListeners;
    joinedListeners = new ArrayList<>();
    barrier.await(
        isPassed -> executor.execute(() -> listeners.forEach(each -> each.onBarrier(isPassed))));
  }
}
