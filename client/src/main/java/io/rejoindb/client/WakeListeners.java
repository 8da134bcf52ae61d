package io.rejoindb.client;

import io.rejoindb.resp.Reply;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;

/** The waiters that one engine has registered with {@code RJ.WAIT}. Confined to its loop. */
final class WakeListeners {
  private static final Reply WAKE = Reply.bulk("wake");

  private record Listener(IntSupplier groupHint, Runnable onWake) {}

  /** In the order of their creation, which a new leader then learns. */
  private final Map<String, Listener> listenersById = new LinkedHashMap<>();

  void addListener(String id, IntSupplier groupHint, Runnable onWake) {
    listenersById.put(id, new Listener(groupHint, onWake));
  }

  void removeListener(String id) {
    listenersById.remove(id);
  }

  /** Returns false unless {@code push} is a wake-up. */
  boolean tryHandlePush(Reply push) {
    List<Reply> fields = Replies.toList(push);
    if (!fields.get(0).equals(WAKE)) {
      return false;
    }
    Listener listener = listenersById.get(((Reply.Bulk) fields.get(1)).toText());
    if (listener != null) {
      listener.onWake.run();
    }
    return true;
  }

  /**
   * Wakes the waiters of a group, because a connection that may have had their wake-ups has closed.
   */
  void wakeGroup(int groupId) {
    for (Listener listener : listenersById.values()) {
      if (listener.groupHint.getAsInt() == groupId) {
        listener.onWake.run();
      }
    }
  }
}
