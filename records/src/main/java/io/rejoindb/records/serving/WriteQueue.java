package io.rejoindb.records.serving;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The requests of one connection that wait for the {@link WriteExecutor}, which executes them in
 * order. Only the executor's loop uses its state.
 */
final class WriteQueue {
  /** Learns the result of some requests, on any thread. */
  interface Listener {
    void onResult(List<Request> requests, WriteResult result);
  }

  /** Null if nobody waits for the results. Such requests need an entry only for their effects. */
  final @Nullable Listener listener;

  final ArrayDeque<Request> requests = new ArrayDeque<>(2);

  /** The work of the requests whose entries are not applied yet. */
  long unappliedWorkBytes;

  /** When the first request became the first. */
  long waitStartNanos;

  /** How many requests have left the queue. */
  long removedCount;

  /** How often the first request has missed the cache. */
  int missCount;

  WriteQueue(@Nullable Listener listener) {
    this.listener = listener;
  }

  Request removeFirstRequest() {
    removedCount++;
    missCount = 0;
    return requests.remove();
  }

  void reportResult(List<Request> finished, WriteResult result) {
    if (listener != null) {
      listener.onResult(finished, result);
    }
  }

  void refuseRequests(WriteResult result) {
    List<Request> refused = new ArrayList<>(requests.size());
    while (!requests.isEmpty()) {
      refused.add(removeFirstRequest());
    }
    if (result == WriteResult.OVERLOADED) {
      refused.forEach(request -> request.markRefused(WriteResult.OVERLOAD_ERROR));
    }
    reportResult(refused, result);
  }
}
