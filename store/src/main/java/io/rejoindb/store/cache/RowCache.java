package io.rejoindb.store.cache;

import static java.util.Objects.requireNonNull;

import io.rejoindb.platform.disk.NativeMemory;
import io.rejoindb.store.RowFamily;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.cache.VersionRing.StoredVersion;
import io.rejoindb.store.cache.VersionRing.Version;
import io.rejoindb.store.entry.ChangeReader;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A bounded cache of hot rows, of hot keys that have no row, and of {@link KeyList}s. Lookups take
 * no lock.
 *
 * <p>Each version carries the RocksDB sequence number from which it is valid, and the apply thread
 * updates the cache <em>before</em> it writes to RocksDB. The newest cached version that is not
 * after a reader's sequence number is therefore the row's value at that number, so any set of
 * lookups at one number sees one consistent state.
 */
public final class RowCache {
  static final int MAX_VALUE_BYTES = 32 << 10;

  /** The index of this capacity takes 256 MiB of the heap. */
  public static final long MAX_CAPACITY_BYTES = 15L << 30;

  private static final int STRIPE_COUNT = 1 << 14;
  private static final long INITIAL_CAPACITY_BYTES = 4 << 20;

  /** With this share, at most two bytes are copied for each new one. */
  private static final int MAX_RELOCATED_BYTES = VersionRing.CHUNK_BYTES * 2 / 3;

  /** The index sets and headers of this many rows fit in a core's own cache. */
  private static final int MAX_PREFETCH_COUNT = 1024;

  /** The assumed size of a key list with its rows. */
  private static final int TYPICAL_LIST_BYTES = 16 << 10;

  /**
   * A full cache doubles when, within a second, it misses once for this many bytes of its capacity,
   * or {@link #MAX_GROWTH_MISS_COUNT} times. Each miss wakes two threads.
   */
  private static final int CAPACITY_BYTES_PER_GROWTH_MISS = 256 << 10;

  private static final int MAX_GROWTH_MISS_COUNT = 5_000;

  private final long maxCapacityBytes;
  private final LongSupplier spareBytes;

  /** Exists only while the cache is enabled, so that a follower pays nothing for it. */
  private volatile @Nullable Tables tables;

  // The lock guards the fields below, and all changes to the ring and the tables.
  private final ReentrantLock lock = new ReentrantLock();
  private VersionRing ring;
  private long latestWriteSequence;
  private long capacityBytes;
  private long missWindowStartNanos;
  private int missCount;

  /**
   * The index, and what is known about keys that are not cached, by the low bits of their hash.
   *
   * @param writeSequences no key of a stripe has been written after this sequence number
   * @param missedHashes the hash of the stripe's last key that was not admitted
   */
  private record Tables(VersionIndex index, long[] writeSequences, int[] missedHashes) {}

  public RowCache(long maxCapacityBytes) {
    this(maxCapacityBytes, NativeMemory::readSpareBytes);
  }

  /** {@code spareBytes} returns the memory that the machine can give to all of its processes. */
  public RowCache(long maxCapacityBytes, LongSupplier spareBytes) {
    this.spareBytes = spareBytes;
    this.maxCapacityBytes = maxCapacityBytes;
    ring = new VersionRing(maxCapacityBytes);
    capacityBytes = Math.min(INITIAL_CAPACITY_BYTES, maxCapacityBytes);
  }

  /** Returns the version of {@code key} at {@code sequence}, or null if that is not cached. */
  @Nullable Version findVersion(RowKey key, long sequence) {
    Tables current = tables;
    if (current == null) {
      return null;
    }
    long position = current.index.findPosition(key, key.hashCode());
    return current.index.getRing().readVersion(position, key.bytes().length, sequence);
  }

  /**
   * Returns the cached value of {@code key} at {@code sequence}, or else offers and returns what
   * {@code store} has at or after it.
   */
  public byte @Nullable [] readThrough(
      RowKey key, long sequence, Function<RowKey, byte @Nullable []> store) {
    Version cached = findVersion(key, sequence);
    if (cached != null) {
      return cached.value();
    }
    byte[] value = store.apply(key);
    offerValue(key, value, sequence, false);
    return value;
  }

  /** See {@link RowReader#prefetchRows}. */
  void prefetchRows(List<RowKey> keys) {
    Tables current = tables;
    if (current != null) {
      current.index.prefetchVersions(keys);
    }
  }

  /** Returns whether any version of {@code key} is cached. It copies no value. */
  public boolean containsKey(RowKey key) {
    Tables current = tables;
    return current != null && current.index.findPosition(key, key.hashCode()) != 0;
  }

  /**
   * Offers the value that {@code key} had at {@code sequence}. A prefetched value is about to be
   * read, so it is admitted even if the cache is full; any other is dropped if the lock is held.
   */
  public void offerValue(RowKey key, byte @Nullable [] value, long sequence, boolean isPrefetch) {
    if (!isCacheable(key, value)) {
      return;
    }
    if (isPrefetch) {
      lock.lock();
    } else if (!lock.tryLock()) {
      return;
    }
    try {
      Tables current = tables;
      if (current == null) {
        return;
      }
      int hash = key.hashCode();
      long validFrom = current.writeSequences[hash & (STRIPE_COUNT - 1)];
      if (validFrom <= sequence
          && current.index.findPosition(key, hash) == 0
          && (shouldAdmit(current, hash, STRIPE_COUNT) || isPrefetch)) {
        addVersion(current.index, key, 0, wrapValue(value), validFrom);
      }
      if (missCount
          >= Math.min(capacityBytes / CAPACITY_BYTES_PER_GROWTH_MISS, MAX_GROWTH_MISS_COUNT)) {
        growIfBusy(current);
      }
    } finally {
      lock.unlock();
    }
  }

  /** Offers prefetched rows, and takes the lock only once. */
  void offerValues(List<RowKey> keys, List<byte[]> values, long sequence) {
    prefetchRows(keys);
    lock.lock();
    try {
      for (int index = 0; index < keys.size(); index++) {
        offerValue(keys.get(index), values.get(index), sequence, true);
      }
    } finally {
      lock.unlock();
    }
  }

  /** Records a miss of {@code list} or of one of its rows, and returns whether to load them. */
  boolean shouldLoad(KeyList list) {
    if (!lock.tryLock()) {
      return false;
    }
    try {
      Tables current = tables;
      int windowSize = Math.clamp(capacityBytes / TYPICAL_LIST_BYTES, 1, STRIPE_COUNT);
      return current != null && shouldAdmit(current, list.cacheKey().hashCode(), windowSize);
    } finally {
      lock.unlock();
    }
  }

  /** Empties the cache, shrinks it to its initial capacity, and enables or disables it. */
  public void reset(boolean isEnabled) {
    lock.lock();
    try {
      ring.invalidateAll();
      if (capacityBytes > INITIAL_CAPACITY_BYTES) {
        ring.releaseRegion();
        ring = new VersionRing(maxCapacityBytes);
        capacityBytes = INITIAL_CAPACITY_BYTES;
      }
      Tables empty = null;
      if (isEnabled) {
        VersionIndex index = new VersionIndex(ring, capacityBytes);
        empty = new Tables(index, new long[STRIPE_COUNT], new int[STRIPE_COUNT]);
        Arrays.fill(empty.writeSequences, latestWriteSequence);
      }
      tables = empty;
    } finally {
      lock.unlock();
    }
  }

  /** Records the {@code changes} that RocksDB is about to store at {@code sequence}. */
  public void beginWrite(ChangeReader changes, long sequence) {
    if (tables != null) {
      prefetchRows(changes.peekKeys(MAX_PREFETCH_COUNT));
    }
    lock.lock();
    try {
      latestWriteSequence = sequence;
      Tables current = tables;
      while (current != null && changes.advance()) {
        if (changes.getHeader().isFamilyDeletion()) {
          clear();
        } else if (!changes.getHeader().isRange()) {
          updateRow(current, changes, sequence);
        }
      }
    } finally {
      lock.unlock();
    }
  }

  /** Empties the cache. That is also what a write needs that RocksDB failed to store. */
  public void clear() {
    lock.lock();
    try {
      ring.invalidateAll();
      Tables current = tables;
      if (current != null) {
        Arrays.fill(current.writeSequences, latestWriteSequence);
      }
    } finally {
      lock.unlock();
    }
  }

  private void updateRow(Tables current, ChangeReader changes, long sequence) {
    RowKey key = changes.getHeader().key();
    ByteBuffer value = changes.wrapValue();
    boolean isTooLarge = value != null && value.remaining() > MAX_VALUE_BYTES;
    long oldPosition = markWritten(current, key, sequence);
    boolean mayChangeList =
        oldPosition == 0 || isTooLarge || ring.hasRow(oldPosition) != (value != null);
    if (oldPosition != 0) {
      if (isTooLarge) {
        current.index.replacePosition(key.hashCode(), oldPosition, 0);
      } else {
        addVersion(current.index, key, oldPosition, value, sequence);
      }
    }
    KeyList list = mayChangeList ? KeyList.findForKey(key) : null;
    long listPosition = list == null ? 0 : markWritten(current, list.cacheKey(), sequence);
    if (list == null || listPosition == 0 || !ring.hasRow(listPosition)) {
      return;
    }
    Version listed = ring.readVersion(listPosition, list.cacheKey().bytes().length, sequence);
    byte[] oldKeys = requireNonNull(requireNonNull(listed).value());
    byte[] newKeys = isTooLarge ? null : list.updateKeys(oldKeys, key, value != null);
    if (!Arrays.equals(oldKeys, newKeys)) {
      addVersion(current.index, list.cacheKey(), listPosition, wrapValue(newKeys), sequence);
    }
    // The next scan of the list needs the row.
    if (newKeys != null && value != null && oldPosition == 0 && isCacheable(key, null)) {
      addVersion(current.index, key, 0, value, sequence);
    }
  }

  /** Refuses values of {@code key} from before {@code sequence}, and returns its position or 0. */
  private static long markWritten(Tables current, RowKey key, long sequence) {
    int hash = key.hashCode();
    current.writeSequences[hash & (STRIPE_COUNT - 1)] = sequence;
    return current.index.findPosition(key, hash);
  }

  private void addVersion(
      VersionIndex index, RowKey key, long oldPosition, @Nullable ByteBuffer value, long sequence) {
    long newPosition = ring.appendVersion(sequence, oldPosition, key.bytes(), value, capacityBytes);
    index.replacePosition(key.hashCode(), oldPosition, newPosition);
    if (newPosition % VersionRing.CHUNK_BYTES == 0 && ring.isFull(capacityBytes)) {
      relocateOldestRows(index);
    }
  }

  /**
   * Copies the rows of the oldest chunk that have been looked up to the newest. If most of its
   * versions have been replaced, it copies the other rows too: updates would otherwise evict them
   * from a cache that has room for all.
   */
  private void relocateOldestRows(VersionIndex index) {
    List<StoredVersion> rows = ring.listOldestVersions();
    rows.removeIf(version -> !index.containsPosition(version.keyHash(), version.position()));
    long rowBytes = rows.stream().mapToLong(StoredVersion::sizeBytes).sum();
    if (rowBytes > MAX_RELOCATED_BYTES / 2) {
      rows.removeIf(row -> !index.isReferenced(row.keyHash(), row.position()));
    }
    long remainingBytes = Math.min(MAX_RELOCATED_BYTES, ring.getFreeChunkBytes());
    for (StoredVersion row : rows) {
      if (row.sizeBytes() <= remainingBytes) {
        remainingBytes -= row.sizeBytes();
        index.replacePosition(row.keyHash(), row.position(), ring.appendCopy(row));
      }
    }
  }

  /** Once the cache is full, admits a key only at its second miss in about {@code windowSize}. */
  private boolean shouldAdmit(Tables current, int hash, int windowSize) {
    if (ring.getSizeBytes() + 2 * VersionRing.CHUNK_BYTES < capacityBytes) {
      return true;
    }
    missCount++;
    int stripe = Math.floorMod(hash, windowSize);
    boolean isRepeated = current.missedHashes[stripe] == hash;
    current.missedHashes[stripe] = hash;
    return isRepeated;
  }

  private void growIfBusy(Tables current) {
    long nowNanos = System.nanoTime();
    long growthBytes = Math.min(capacityBytes, maxCapacityBytes - capacityBytes);
    // Other replicas of this machine may be growing too, so each takes at most half.
    if (nowNanos - missWindowStartNanos < TimeUnit.SECONDS.toNanos(1)
        && growthBytes > 0
        && 2 * growthBytes <= spareBytes.getAsLong()
        && ring.tryReserveRegion()) {
      capacityBytes += growthBytes;
      VersionIndex index = current.index.createLargerCopy(capacityBytes);
      tables = new Tables(index, current.writeSequences, current.missedHashes);
    }
    missWindowStartNanos = nowNanos;
    missCount = 0;
  }

  private static @Nullable ByteBuffer wrapValue(byte @Nullable [] value) {
    return value == null ? null : ByteBuffer.wrap(value);
  }

  private static boolean isCacheable(RowKey key, byte @Nullable [] value) {
    return (value == null ? 0 : value.length) <= MAX_VALUE_BYTES
        && key.bytes().length <= MAX_VALUE_BYTES
        && key.bytes()[0] != RowFamily.TOKEN.getPrefix()
        && key.bytes()[0] != RowFamily.INDEX.getPrefix();
  }
}
