package io.rejoindb.records.execution.session;

import static java.util.Objects.requireNonNull;

import io.rejoindb.commands.spec.BlockingCall;
import io.rejoindb.records.row.RowKeys;
import io.rejoindb.store.RowFamily;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.entry.ChangeReader;
import io.rejoindb.store.entry.EntryPayload;
import io.rejoindb.store.entry.RowChange;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The waiters of one replica: the blocked commands that want to know when a key has changed. Those
 * that compete for a key's elements form a queue, of which only the first is woken. Thread-safe.
 *
 * <p>A wake-up is only a hint, after which the waiter registers again and reads the key. So no
 * reply depends on this state, and it is not replicated.
 */
public final class WaitQueues {
  /** A waiter that has not registered again for this long is removed, and delays no other. */
  private static final long LEASE_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** Further waiters are not registered, and find their elements by their periodic reads. */
  private static final long MAX_TOTAL_BYTES = 16 << 20;

  private static final int OVERHEAD_BYTES = 256;

  /** Stands for the queue name of the waiters that do not compete. All of them are woken. */
  private static final String READERS = "";

  /** Asks a waiter to register again. It must not block or call these queues. */
  public interface Listener {
    /** Returns false if the waiter is gone. */
    boolean tryWake();
  }

  /** In the order of their last registrations. */
  private final LinkedHashMap<Object, Waiter> waitersById = new LinkedHashMap<>();

  private final Map<RowKey, Map<String, SequencedSet<Waiter>>> queuesByKey = new HashMap<>();

  /** The waiters to wake before the lock is released. */
  private final ArrayDeque<Waiter> dueWaiters = new ArrayDeque<>();

  private final AtomicLong totalBytes = new AtomicLong();

  private static final class Waiter {
    final Object id;
    final List<RowKey> keys;
    final String queueName;
    final long sizeBytes;
    Listener listener;
    long registrationNanos;
    boolean isWoken;

    Waiter(Object id, List<RowKey> keys, String queueName, Listener listener) {
      this.id = id;
      this.keys = keys;
      this.queueName = queueName;
      this.listener = listener;
      sizeBytes =
          2L * OVERHEAD_BYTES
              + queueName.length()
              + keys.stream().mapToLong(key -> OVERHEAD_BYTES + key.bytes().length).sum();
    }
  }

  /**
   * Adds the waiter {@code id}, or renews it without changing its position. It must precede the
   * read of the keys, so that each later commit is seen by that read or wakes the waiter.
   *
   * @return the indexes of the awaited keys for which no other waiter goes first
   */
  public synchronized BitSet registerWaiter(
      Object id, BlockingCall call, Listener listener, long nowNanos) {
    removeExpiredWaiters(nowNanos);
    List<RowKey> keys = call.listAwaitedKeys().stream().map(RowKeys::forRecord).toList();
    Waiter waiter = waitersById.get(id);
    if (waiter == null) {
      waiter =
          new Waiter(id, keys, Objects.requireNonNullElse(call.findQueueName(), READERS), listener);
      tryAddWaiter(waiter);
    } else {
      waitersById.putLast(id, waiter);
    }
    waiter.listener = listener;
    waiter.registrationNanos = nowNanos;
    wakeDueWaiters();
    waiter.isWoken = false;
    BitSet eligibleKeys = new BitSet();
    for (int index = 0; index < keys.size(); index++) {
      SequencedSet<Waiter> queue = findQueue(keys.get(index), waiter.queueName);
      eligibleKeys.set(
          index,
          queue == null
              || waiter.queueName.equals(READERS)
              || !queue.contains(waiter)
              || queue.getFirst().equals(waiter));
    }
    return eligibleKeys;
  }

  /** Removes the waiter {@code id}, if there is one, and wakes those that become first. */
  public synchronized void removeWaiter(Object id) {
    unlinkWaiter(waitersById.get(id));
    wakeDueWaiters();
  }

  public boolean hasWaiters() {
    return totalBytes.get() > 0;
  }

  /** Wakes the waiters for the keys that the committed entry with {@code payload} changes. */
  public synchronized void recordCommit(byte[] payload, long nowNanos) {
    removeExpiredWaiters(nowNanos);
    for (ChangeReader changes = new ChangeReader(payload, EntryPayload.CHANGES_OFFSET);
        changes.advance(); ) {
      RowChange change = changes.getHeader();
      byte family = change.key().bytes()[0];
      boolean isRecord = family == RowFamily.RECORD.getPrefix();
      if (isRecord
          && (change.tag() == EntryPayload.TAG_PUT || change.tag() == EntryPayload.TAG_DELETE)) {
        markQueuesDue(queuesByKey.getOrDefault(change.key(), Map.of()));
      } else if (isRecord || family == RowFamily.OWNERSHIP.getPrefix()) {
        // A flush or a slot move.
        dueWaiters.addAll(waitersById.values());
        break;
      }
    }
    wakeDueWaiters();
  }

  /** Wakes and removes all waiters, because this replica has started or ceased to lead. */
  public synchronized void releaseAllWaiters() {
    waitersById.values().forEach(waiter -> waiter.listener.tryWake());
    waitersById.clear();
    queuesByKey.clear();
    totalBytes.set(0);
  }

  private void tryAddWaiter(Waiter waiter) {
    if (totalBytes.get() + waiter.sizeBytes <= MAX_TOTAL_BYTES) {
      totalBytes.addAndGet(waiter.sizeBytes);
      waitersById.put(waiter.id, waiter);
      for (RowKey key : waiter.keys) {
        queuesByKey
            .computeIfAbsent(key, _ -> new TreeMap<>())
            .computeIfAbsent(waiter.queueName, _ -> new LinkedHashSet<>())
            .add(waiter);
      }
    }
  }

  private void unlinkWaiter(@Nullable Waiter waiter) {
    if (waiter == null || !waitersById.remove(waiter.id, waiter)) {
      return;
    }
    totalBytes.addAndGet(-waiter.sizeBytes);
    for (RowKey key : waiter.keys) {
      SequencedSet<Waiter> queue = findQueue(key, waiter.queueName);
      if (queue == null) {
        continue; // The command names the key twice.
      }
      boolean wasFirst = queue.getFirst().equals(waiter);
      queue.remove(waiter);
      if (queue.isEmpty()) {
        requireNonNull(queuesByKey.get(key)).remove(waiter.queueName);
        queuesByKey.remove(key, Map.of());
      } else if (wasFirst && !waiter.queueName.equals(READERS)) {
        dueWaiters.add(queue.getFirst());
      }
    }
  }

  private void removeExpiredWaiters(long nowNanos) {
    while (!waitersById.isEmpty()
        && nowNanos - waitersById.firstEntry().getValue().registrationNanos > LEASE_NANOS) {
      unlinkWaiter(waitersById.firstEntry().getValue());
    }
  }

  private void markQueuesDue(Map<String, SequencedSet<Waiter>> queuesByName) {
    queuesByName.forEach((name, queue) ->
        dueWaiters.addAll(name.equals(READERS) ? queue : List.of(queue.getFirst())));
  }

  private void wakeDueWaiters() {
    for (Waiter waiter; (waiter = dueWaiters.poll()) != null; ) {
      if (!waiter.isWoken && !waiter.listener.tryWake()) {
        unlinkWaiter(waiter);
      }
      waiter.isWoken = true;
    }
  }

  private @Nullable SequencedSet<Waiter> findQueue(RowKey key, String queueName) {
    return queuesByKey.getOrDefault(key, Map.of()).get(queueName);
  }
}
