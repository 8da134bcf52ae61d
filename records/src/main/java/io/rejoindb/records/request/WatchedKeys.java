package io.rejoindb.records.request;

import io.rejoindb.config.SlotEpoch;
import io.rejoindb.store.RowKey;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The entries of a {@link WatchSet}, encoded in a few arrays. The native executable's collector
 * copies each small object in one pause, but no array of {@link #MAX_BLOCK_BYTES}.
 */
final class WatchedKeys implements Iterable<WatchedKeys.Entry> {
  private static final int OFFSET_BITS = 17;
  private static final int MAX_BLOCK_BYTES = 1 << OFFSET_BITS;
  private static final int HEADER_BYTES = 2 * Integer.BYTES + 2 * Long.BYTES;

  /**
   * Bounds the time for keys with one hash. Such a key may get a second entry, which is harmless.
   */
  private static final int MAX_PROBE_COUNT = 256;

  private final List<ByteBuffer> blocks = new ArrayList<>(1);

  /** The block index and the offset of each entry. */
  private int[] addresses = new int[2];

  private int entryCount;

  /** With linear probing. A cell is 0, or an index of {@link #addresses} plus 1. */
  private int[] hashTable = new int[4];

  @SuppressWarnings("ArrayRecordComponent") // Records of this type are never compared.
  record Entry(byte[] key, long version, int creationCount, SlotEpoch ownershipEpoch) {}

  boolean containsKey(byte[] key) {
    int cell = findCell(key);
    return cell >= 0 && hashTable[cell] != 0;
  }

  void addEntry(Entry entry) {
    int entryBytes = HEADER_BYTES + entry.key.length;
    if (blocks.isEmpty() || blocks.getLast().remaining() < entryBytes) {
      int grownBytes =
          blocks.isEmpty() ? 0 : Math.min(MAX_BLOCK_BYTES, 2 * blocks.getLast().capacity());
      blocks.add(ByteBuffer.allocate(Math.max(entryBytes, grownBytes)));
    }
    ByteBuffer block = blocks.getLast();
    if (entryCount == addresses.length) {
      growTables();
    }
    addresses[entryCount] = (blocks.size() - 1) << OFFSET_BITS | block.position();
    block
        .putInt(entry.key.length)
        .put(entry.key)
        .putLong(entry.version)
        .putInt(entry.creationCount)
        .putLong(entry.ownershipEpoch.toLong());
    addToHashTable(entry.key, entryCount++);
  }

  @Override
  public Iterator<Entry> iterator() {
    return IntStream.range(0, entryCount).mapToObj(this::readEntry).iterator();
  }

  private void growTables() {
    addresses = Arrays.copyOf(addresses, 2 * entryCount);
    hashTable = new int[2 * addresses.length];
    for (int index = 0; index < entryCount; index++) {
      addToHashTable(readEntry(index).key, index);
    }
  }

  private void addToHashTable(byte[] key, int index) {
    int cell = findCell(key);
    if (cell >= 0) {
      hashTable[cell] = index + 1;
    }
  }

  /** Returns the cell of {@code key} or the empty one for it, or -1 after too many others. */
  private int findCell(byte[] key) {
    int start = RowKey.computeHash(key);
    for (int probeCount = 0; probeCount < MAX_PROBE_COUNT; probeCount++) {
      int cell = (start + probeCount) & (hashTable.length - 1);
      if (hashTable[cell] == 0 || hasKeyAt(hashTable[cell] - 1, key)) {
        return cell;
      }
    }
    return -1;
  }

  private boolean hasKeyAt(int index, byte[] key) {
    ByteBuffer source = openEntry(index);
    return source.getInt() == key.length
        && source.slice(source.position(), key.length).equals(ByteBuffer.wrap(key));
  }

  private Entry readEntry(int index) {
    ByteBuffer source = openEntry(index);
    byte[] key = new byte[source.getInt()];
    source.get(key);
    return new Entry(key, source.getLong(), source.getInt(), SlotEpoch.fromLong(source.getLong()));
  }

  private ByteBuffer openEntry(int index) {
    return blocks
        .get(addresses[index] >>> OFFSET_BITS)
        .duplicate()
        .position(addresses[index] & (MAX_BLOCK_BYTES - 1));
  }
}
