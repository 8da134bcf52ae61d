package io.rejoindb.client;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** A bounded queue of calls that are on no connection. */
final class CallQueue {
  static final String FULL_REASON = "was refused because a client queue holds maxQueuedCalls calls";
  static final String CLOSED_REASON = "was cancelled because the client is closed";

  private final int capacity;
  private final Set<Call<?>> calls = new LinkedHashSet<>();

  CallQueue(int capacity) {
    this.capacity = capacity;
  }

  boolean isEmpty() {
    return calls.isEmpty();
  }

  int getSize() {
    return calls.size();
  }

  void addOrFail(Call<?> call) {
    if (calls.size() < capacity) {
      calls.add(call);
    } else {
      call.fail(FULL_REASON, null);
    }
  }

  boolean remove(Call<?> call) {
    return calls.remove(call);
  }

  /** Removes all calls and passes them to {@code consumer}, which may add them again. */
  void drainTo(Consumer<Call<?>> consumer) {
    List<Call<?>> drained = new ArrayList<>(calls);
    calls.clear();
    drained.forEach(consumer);
  }

  void removeDoneCalls() {
    calls.removeIf(Call::isDone);
  }
}
