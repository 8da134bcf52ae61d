package io.rejoindb.records.execution;

import static java.util.Objects.requireNonNull;

import io.rejoindb.records.request.Request;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Requests of one connection that travel together. Confined to that connection's thread. */
class RequestBatch {
  final List<Request> requests = new ArrayList<>();

  /** Built on demand: most connections never have reads and writes in flight at once. */
  private @Nullable BitSet slots;

  private int indexedCount;
  private boolean hasKeylessRequest;

  /** Returns whether a request of this batch may touch {@code slot}. */
  final boolean touchesSlot(int slot) {
    if (slots == null) {
      slots = new BitSet();
    }
    for (; indexedCount < requests.size(); indexedCount++) {
      int requestSlot = requests.get(indexedCount).getSlot();
      if (requestSlot == Request.NO_SLOT) {
        hasKeylessRequest = true;
      } else {
        slots.set(requestSlot);
      }
    }
    return slot == Request.NO_SLOT || hasKeylessRequest || slots.get(slot);
  }

  /** Returns whether {@link #touchesSlot} has found a request without a key. */
  final boolean hasKeylessRequest() {
    return hasKeylessRequest;
  }

  /** Moves the requests on {@code slot} from {@code startIndex} on to {@code target}. */
  final void moveRequests(int slot, int startIndex, List<Request> target) {
    int keptCount = startIndex;
    for (int index = startIndex; index < requests.size(); index++) {
      Request request = requests.get(index);
      if (request.getSlot() == slot) {
        target.add(request);
      } else {
        requests.set(keptCount++, request);
      }
    }
    requests.subList(keptCount, requests.size()).clear();
    indexedCount = keptCount;
    requireNonNull(slots, "touchesSlot was not called").clear(slot);
  }
}
