package io.rejoindb.frontend;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.rejoindb.records.request.Request;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Counts the requests of a connection that got {@code ASK} from {@link SelfRedirects}. */
final class PendingResends {
  /** A read that a follower has redirected also follows {@code ASKING}, and must match no write. */
  private record Key(int slot, boolean isWrite) {
    Key(Request request) {
      this(request.getOrderingSlot(), request.isWrite());
    }
  }

  private Map<Key, Integer> countByKey = new HashMap<>();

  /** The time of the last resend of each key, or else that of its first encoded {@code ASK}. */
  private Map<Key, Long> progressNanosByKey = new HashMap<>();

  private int totalCount;

  int getCount() {
    return totalCount;
  }

  void addRequest(Request request) {
    countByKey.merge(new Key(request), 1, Integer::sum);
    totalCount++;
  }

  void recordSentRedirection(Request request, long nowNanos) {
    progressNanosByKey.putIfAbsent(new Key(request), nowNanos);
  }

  /** Removes one request with the slot and kind of {@code request}, or returns false. */
  boolean tryRemove(Request request, long nowNanos) {
    Key key = new Key(request);
    if (!countByKey.containsKey(key)) {
      return false;
    }
    countByKey.computeIfPresent(key, (_, count) -> count == 1 ? null : count - 1);
    progressNanosByKey.computeIfPresent(
        key, (_, _) -> countByKey.containsKey(key) ? nowNanos : null);
    if (--totalCount == 0) {
      clear();
    }
    return true;
  }

  /** Removes the requests of each slot and kind that has had no resend since {@code sinceNanos}. */
  void removeStalledRequests(long sinceNanos) {
    for (Key key : List.copyOf(progressNanosByKey.keySet())) {
      if (requireNonNull(progressNanosByKey.get(key)) - sinceNanos <= 0) {
        progressNanosByKey.remove(key);
        totalCount -= requireNonNullElse(countByKey.remove(key), 0);
      }
    }
  }

  /** Also frees the hash tables. */
  void clear() {
    countByKey = new HashMap<>();
    progressNanosByKey = new HashMap<>();
    totalCount = 0;
  }

  boolean containsSlot(int slot) {
    return countByKey.containsKey(new Key(slot, true))
        || countByKey.containsKey(new Key(slot, false));
  }

  /** Requests are ordered within a slot, and one without a key is ordered with all others. */
  boolean blocksRequest(Request request) {
    int slot = request.getOrderingSlot();
    return totalCount > 0
        && (slot == Request.NO_SLOT || containsSlot(slot) || containsSlot(Request.NO_SLOT));
  }
}
