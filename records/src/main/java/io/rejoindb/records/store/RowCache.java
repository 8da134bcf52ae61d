package io.rejoindb.records.store;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * A bounded cache of hot rows, and of hot keys that have no row. Lookups take no lock.
 *
 * <p>Each value carries the RocksDB sequence number from which it is valid, and the apply thread
 * updates the cache <em>before</em> it writes to RocksDB. A value that is still cached and is not
 * newer than a reader's sequence number is therefore the row's value at that number, so any set of
 * lookups at one number sees one consistent state.
 */
final class RowCache {
  private static final int MAX_VALUE_BYTES = 32 << 10;
  private static final long NODE_OVERHEAD_BYTES = 160;
  private static final int STRIPE_COUNT = 1 << 14;
  private static final long INITIAL_CAPACITY_BYTES = 4 << 20;

  /** The capacity doubles when a full cache misses this often within a second. */
  private static final int GROWTH_MISS_COUNT = 5_000;

  private final ConcurrentHashMap<RowKey, Node> nodes = new ConcurrentHashMap<>();
  private final long maxCapacityBytes;

  // The lock guards all fields below.
  private final ReentrantLock lock = new ReentrantLock();
  private final ArrayDeque<Node> evictionQueue = new ArrayDeque<>();
  private final List<Node> updatedNodes = new ArrayList<>();

  /** Exists only while the cache is enabled, so that a follower pays nothing for it. */
  private @Nullable Stripes stripes;

  private long latestWriteSequence;
  private long capacityBytes;
  private long sizeBytes;
  private long missWindowStartNanos;
  private int missCount;

  /** A row's value (null if it has none) from {@code sequence} on. */
  record Version(long sequence, byte @Nullable [] value, @Nullable Version previous) {}

  RowCache(long maxCapacityBytes) {
    this.maxCapacityBytes = maxCapacityBytes;
  }

  /** Returns the version of {@code key} at {@code sequence}, or null if that is not cached. */
  @Nullable Version findVersion(RowKey key, long sequence) {
    Node node = nodes.get(key);
    if (node == null) {
      return null;
    }
    if (!node.isReferenced) {
      node.isReferenced = true;
    }
    Version version = node.version;
    if (version.sequence > sequence) {
      version = version.previous;
    }
    return version != null && version.sequence <= sequence ? version : null;
  }

  /** Offers the value that {@code key} had at {@code sequence}. Never waits for the lock. */
  void offerValue(RowKey key, byte @Nullable [] value, long sequence) {
    if (!isCacheable(key, value) || !lock.tryLock()) {
      return;
    }
    try {
      if (stripes == null) {
        return;
      }
      int hash = key.hashCode();
      long validFrom = stripes.writeSequences[hash & (STRIPE_COUNT - 1)];
      if (validFrom <= sequence && shouldAdmit(stripes, hash)) {
        Node node = new Node(key, new Version(validFrom, value, null));
        if (nodes.putIfAbsent(key, node) == null) {
          evictionQueue.add(node);
          sizeBytes += node.getSizeBytes();
          evictExcess();
        }
      }
    } finally {
      lock.unlock();
    }
  }

  /** Empties the cache, and enables or disables it. */
  void reset(boolean isEnabled) {
    lock.lock();
    try {
      capacityBytes = Math.min(INITIAL_CAPACITY_BYTES, maxCapacityBytes);
      stripes = isEnabled ? new Stripes() : null;
      clear();
    } finally {
      lock.unlock();
    }
  }

  /** Records the {@code changes} that RocksDB is about to store at {@code sequence}. */
  void beginWrite(ChangeReader changes, long sequence) {
    lock.lock();
    try {
      latestWriteSequence = sequence;
      while (stripes != null && changes.advance()) {
        applyChange(stripes, changes, sequence);
      }
    } finally {
      lock.unlock();
    }
  }

  /** Frees the values that the last write replaced, or empties the cache if that write failed. */
  void finishWrite(boolean isStored) {
    lock.lock();
    try {
      for (Node node : updatedNodes) {
        node.version = new Version(node.version.sequence, node.version.value, null);
      }
      updatedNodes.clear();
      if (!isStored) {
        clear();
      }
      evictExcess();
    } finally {
      lock.unlock();
    }
  }

  private void applyChange(Stripes current, ChangeReader changes, long sequence) {
    RowChange header = changes.getHeader();
    if (header.isFamilyDeletion()) {
      clear();
    }
    if (header.isRange()) {
      return;
    }
    current.writeSequences[header.key().hashCode() & (STRIPE_COUNT - 1)] = sequence;
    Node node = nodes.get(header.key());
    if (node != null && changes.getOperandLength() > MAX_VALUE_BYTES) {
      // The node stays in the eviction queue, and counts, until its turn comes.
      nodes.remove(header.key());
    } else if (node != null) {
      updateNode(
          node, header.tag() == EntryPayload.TAG_PUT ? changes.copyOperand() : null, sequence);
    }
  }

  private void updateNode(Node node, byte @Nullable [] value, long sequence) {
    Version current = node.version;
    sizeBytes -= node.getSizeBytes();
    node.version =
        new Version(sequence, value, current.sequence == sequence ? current.previous : current);
    sizeBytes += node.getSizeBytes();
    updatedNodes.add(node);
  }

  /** Once the cache is full, admits a key only at its second recent miss. */
  private boolean shouldAdmit(Stripes current, int hash) {
    if (sizeBytes + MAX_VALUE_BYTES < capacityBytes) {
      return true;
    }
    if (++missCount == GROWTH_MISS_COUNT) {
      long nowNanos = System.nanoTime();
      if (nowNanos - missWindowStartNanos < TimeUnit.SECONDS.toNanos(1)) {
        capacityBytes = Math.min(2 * capacityBytes, maxCapacityBytes);
      }
      missWindowStartNanos = nowNanos;
      missCount = 0;
    }
    int stripe = hash & (STRIPE_COUNT - 1);
    boolean isRepeated = current.missedHashes[stripe] == hash;
    current.missedHashes[stripe] = hash;
    return isRepeated;
  }

  /** Evicts by the CLOCK algorithm. */
  private void evictExcess() {
    for (int secondChances = evictionQueue.size(); sizeBytes > capacityBytes; ) {
      Node node = evictionQueue.remove();
      if (node.isReferenced && secondChances-- > 0) {
        node.isReferenced = false;
        evictionQueue.add(node);
      } else {
        nodes.remove(node.key, node);
        sizeBytes -= node.getSizeBytes();
      }
    }
  }

  private void clear() {
    nodes.clear();
    evictionQueue.clear();
    sizeBytes = 0;
    if (stripes != null) {
      Arrays.fill(stripes.writeSequences, latestWriteSequence);
    }
  }

  private static boolean isCacheable(RowKey key, byte @Nullable [] value) {
    return (value == null || value.length <= MAX_VALUE_BYTES)
        && key.bytes()[0] != RowFamily.TOKEN.getPrefix();
  }

  /** What is known about keys that are not cached, by the low bits of their hash. */
  private static final class Stripes {
    /** No key of a stripe has been written after this sequence number. */
    final long[] writeSequences = new long[STRIPE_COUNT];

    final int[] missedHashes = new int[STRIPE_COUNT];
  }

  private static final class Node {
    final RowKey key;
    volatile Version version;

    /** Written without synchronization: a lost update only affects the order of eviction. */
    boolean isReferenced;

    Node(RowKey key, Version version) {
      this.key = key;
      this.version = version;
    }

    long getSizeBytes() {
      byte[] value = version.value;
      return NODE_OVERHEAD_BYTES + key.bytes().length + (value == null ? 0 : value.length);
    }
  }
}
