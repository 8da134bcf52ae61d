package io.rejoindb.store.cache;

import io.rejoindb.store.RowKey;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Finds the newest version of a key in a {@link VersionRing}. It is a set-associative table whose
 * cells hold a position, a reference bit and 7 bits of the key's hash; a full set drops its oldest
 * key. One thread at a time writes, and readers take no lock.
 */
final class VersionIndex {

  private static final int SET_SIZE = 8;
  private static final int RING_BYTES_PER_CELL = 256;
  private static final int TAG_MASK = 0x7f;

  /** Set by a lookup, and cleared when the key gets a new position. */
  private static final int REFERENCE_BIT = 0x80;

  private final VersionRing ring;
  private final AtomicLongArray cells;

  VersionIndex(VersionRing ring, long capacityBytes) {
    this.ring = ring;
    cells = new AtomicLongArray((int) Long.highestOneBit(capacityBytes / RING_BYTES_PER_CELL));
  }

  /**
   * Returns a copy that is sized for {@code capacityBytes}. Each set is repeated wherever one of
   * its keys may now belong; no lookup finds a key in the other copies, which age out.
   */
  VersionIndex createLargerCopy(long capacityBytes) {
    VersionIndex copy = new VersionIndex(ring, capacityBytes);
    for (int cell = 0; cell < copy.cells.length(); cell++) {
      copy.cells.setPlain(cell, cells.getPlain(cell & (cells.length() - 1)));
    }
    return copy;
  }

  VersionRing getRing() {
    return ring;
  }

  /** Returns the position of the newest version of {@code key}, or 0 if there is none. */
  long findPosition(RowKey key, int hash) {
    int firstCell = getFirstCell(hash);
    for (int cell = firstCell; cell < firstCell + SET_SIZE; cell++) {
      long content = cells.getAcquire(cell);
      long position = content >>> Byte.SIZE;
      if ((content & TAG_MASK) == getTag(hash) && ring.hasKey(position, key.bytes())) {
        if ((content & REFERENCE_BIT) == 0) {
          cells.compareAndSet(cell, content, content | REFERENCE_BIT);
        }
        return position;
      }
    }
    return 0;
  }

  /** Returns whether {@code position} is the newest version of its key, which has {@code hash}. */
  boolean containsPosition(int hash, long position) {
    return findContent(hash, position) != 0;
  }

  /** Returns whether {@code position} is the newest version of its key, and has been looked up. */
  boolean isReferenced(int hash, long position) {
    return (findContent(hash, position) & REFERENCE_BIT) != 0;
  }

  private long findContent(int hash, long position) {
    int firstCell = getFirstCell(hash);
    for (int cell = firstCell; cell < firstCell + SET_SIZE; cell++) {
      long content = cells.getOpaque(cell);
      if (content >>> Byte.SIZE == position) {
        return content;
      }
    }
    return 0;
  }

  /** Replaces {@code oldPosition}, or if that is 0 the oldest position of the set. */
  void replacePosition(int hash, long oldPosition, long newPosition) {
    int firstCell = getFirstCell(hash);
    int targetCell = firstCell;
    for (int cell = firstCell; cell < firstCell + SET_SIZE; cell++) {
      if (cells.getPlain(cell) >>> Byte.SIZE == oldPosition) {
        targetCell = cell;
        break;
      }
      targetCell = cells.getPlain(cell) < cells.getPlain(targetCell) ? cell : targetCell;
    }
    cells.setRelease(targetCell, newPosition << Byte.SIZE | getTag(hash));
  }

  /** Each step is a short loop over all keys, in which no load waits for that of another key. */
  void prefetchVersions(List<RowKey> keys) {
    int[] hashes = new int[keys.size()];
    for (int index = 0; index < hashes.length; index++) {
      hashes[index] = keys.get(index).hashCode();
    }
    long[] positions = new long[hashes.length];
    for (int index = 0; index < hashes.length; index++) {
      // A set spans two cache lines. The store keeps the compiler from removing the loads.
      int firstCell = getFirstCell(hashes[index]);
      positions[index] = cells.getPlain(firstCell) + cells.getPlain(firstCell + SET_SIZE - 1);
    }
    for (int index = 0; index < hashes.length; index++) {
      positions[index] = findPositionByTag(hashes[index]);
    }
    ring.prefetchVersions(positions);
  }

  private long findPositionByTag(int hash) {
    int firstCell = getFirstCell(hash);
    for (int cell = firstCell; cell < firstCell + SET_SIZE; cell++) {
      long content = cells.getAcquire(cell);
      if ((content & TAG_MASK) == getTag(hash)) {
        return content >>> Byte.SIZE;
      }
    }
    return 0;
  }

  private int getFirstCell(int hash) {
    return (hash * SET_SIZE) & (cells.length() - 1);
  }

  private static int getTag(int hash) {
    return hash >>> (Integer.SIZE - Integer.bitCount(TAG_MASK));
  }
}
