package io.rejoindb.records.execution.session;

import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.store.state.RowStore;
import java.util.Comparator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Tells subscribers that the store has applied an index. Any thread may call it; it takes no lock.
 */
public final class ApplySignal {
  private final RowStore store;
  private final AtomicLong lastNumber = new AtomicLong();
  private final NavigableMap<Subscription, Runnable> callbacks =
      new ConcurrentSkipListMap<>(
          Comparator.comparing(Subscription::index).thenComparingLong(Subscription::number));
  private volatile boolean isClosed;

  private record Subscription(LogIndex index, long number) {}

  public ApplySignal(RowStore store) {
    this.store = store;
  }

  /**
   * Runs {@code callback} once, on any thread, when {@code index} is applied or the signal closes.
   */
  public void subscribe(LogIndex index, Runnable callback) {
    if (isDue(index)) {
      callback.run();
    } else {
      callbacks.put(new Subscription(index, lastNumber.incrementAndGet()), callback);
      notifySubscribers();
    }
  }

  public void notifySubscribers() {
    for (Map.Entry<Subscription, Runnable> first;
        (first = callbacks.firstEntry()) != null && isDue(first.getKey().index); ) {
      if (callbacks.remove(first.getKey()) != null) {
        first.getValue().run();
      }
    }
  }

  public void close() {
    isClosed = true;
    notifySubscribers();
  }

  public boolean isClosed() {
    return isClosed;
  }

  private boolean isDue(LogIndex index) {
    return isClosed || store.getAppliedIndex().isAtLeast(index);
  }
}
