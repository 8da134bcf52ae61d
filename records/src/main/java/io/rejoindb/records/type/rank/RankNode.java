package io.rejoindb.records.type.rank;

import static io.rejoindb.consensus.model.Invariants.checkInvariant;

import io.rejoindb.records.row.BigEndian;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/**
 * An immutable node of a {@link RankTree}: its height (1 byte, 0 for a leaf), and sorted entries.
 *
 * <pre>
 * entry of a leaf        keyLength(2) key
 * entry of another node  keyLength(2) key childId(8) keyCount(4)
 * </pre>
 *
 * The key of a child's entry is at most every key below that child, and exceeds every key below the
 * earlier children. The first entry of a child that is no leaf has that same key.
 */
final class RankNode {
  /** Part of no format, so it can be tuned. See journal/collections.md. */
  private static final int MAX_BYTES = 1024;

  /** Keeps the tree shallow even if single keys exceed {@link #MAX_BYTES}. */
  private static final int MIN_SPLIT_ENTRY_COUNT = 8;

  private static final int CHILD_BYTES = Long.BYTES + Integer.BYTES;
  private static final int EXPECTED_ENTRY_COUNT = 64;

  private final byte[] row;

  /** The offset of each entry, and then the length of the row. */
  private final int[] offsets;

  private final int entryCount;
  private final int keyCount;

  RankNode(byte[] row) {
    this.row = row;
    int fixedBytes = Short.BYTES + (isLeaf() ? 0 : CHILD_BYTES);
    int[] found = new int[EXPECTED_ENTRY_COUNT];
    int count = 0;
    for (int offset = 1; offset < row.length; offset += fixedBytes + getKeyLength(offset)) {
      found[count++] = offset;
      found = count < found.length ? found : Arrays.copyOf(found, 2 * count);
    }
    found[count] = row.length;
    offsets = found;
    entryCount = count;
    keyCount = countKeysBefore(count);
  }

  private RankNode(byte[] row, int[] offsets, int entryCount, int keyCount) {
    this.row = row;
    this.offsets = offsets;
    this.entryCount = entryCount;
    this.keyCount = keyCount;
  }

  static RankNode create(int height, List<byte[]> entries) {
    return new RankNode(new byte[] {(byte) height}).replaceEntries(0, 0, entries);
  }

  static byte[] encodeLeafEntry(byte[] key) {
    return allocateEntry(key, 0).array();
  }

  static byte[] encodeChildEntry(byte[] key, long childId, RankNode child) {
    return allocateEntry(key, CHILD_BYTES).putLong(childId).putInt(child.countKeys()).array();
  }

  byte[] getRow() {
    return row;
  }

  int getHeight() {
    return row[0];
  }

  boolean isLeaf() {
    return getHeight() == 0;
  }

  int getEntryCount() {
    return entryCount;
  }

  boolean needsSplit() {
    return row.length > MAX_BYTES && entryCount >= MIN_SPLIT_ENTRY_COUNT;
  }

  boolean needsMerge() {
    return row.length < MAX_BYTES / 4 || entryCount < 2;
  }

  byte[] getKey(int index) {
    int start = offsets[index] + Short.BYTES;
    return Arrays.copyOfRange(row, start, start + getKeyLength(offsets[index]));
  }

  long getChildId(int index) {
    return BigEndian.getLong(row, offsets[index + 1] - CHILD_BYTES);
  }

  /** Returns the number of keys in or below the entry at {@code index}. */
  int getKeyCount(int index) {
    return isLeaf() ? 1 : (int) BigEndian.getLong(row, offsets[index + 1] - Long.BYTES);
  }

  int countKeys() {
    return keyCount;
  }

  int countKeysBefore(int endIndex) {
    if (isLeaf()) {
      return endIndex;
    }
    int earlierCount = 0;
    for (int index = 0; index < endIndex; index++) {
      earlierCount += getKeyCount(index);
    }
    return earlierCount;
  }

  /** Returns the index of {@code key} as {@link Arrays#binarySearch(int[], int)} does. */
  int searchKey(byte[] key) {
    int low = 0;
    for (int high = entryCount - 1; low <= high; ) {
      int middle = (low + high) >>> 1;
      int start = offsets[middle] + Short.BYTES;
      int order =
          Arrays.compareUnsigned(
              row, start, start + getKeyLength(offsets[middle]), key, 0, key.length);
      if (order == 0) {
        return middle;
      }
      low = order < 0 ? middle + 1 : low;
      high = order < 0 ? high : middle - 1;
    }
    return -low - 1;
  }

  /** Returns the index of the child below which {@code key} belongs. */
  int findChild(byte[] key) {
    int index = searchKey(key);
    return index >= 0 ? index : -index - 2;
  }

  /**
   * Returns this node with {@code entries} instead of those from {@code startIndex} to {@code
   * endIndex}.
   */
  RankNode replaceEntries(int startIndex, int endIndex, List<byte[]> entries) {
    int length = offsets[startIndex] + row.length - offsets[endIndex];
    for (byte[] entry : entries) {
      length += entry.length;
    }
    ByteBuffer replaced = ByteBuffer.allocate(length).put(row, 0, offsets[startIndex]);
    entries.forEach(replaced::put);
    return new RankNode(
        replaced.put(row, offsets[endIndex], row.length - offsets[endIndex]).array());
  }

  /** Returns this leaf with {@code key} at {@code index}. */
  RankNode insertLeafKey(int index, byte[] key) {
    byte[] entry = encodeLeafEntry(key);
    int start = offsets[index];
    byte[] edited = Arrays.copyOf(row, row.length + entry.length);
    System.arraycopy(entry, 0, edited, start, entry.length);
    System.arraycopy(row, start, edited, start + entry.length, row.length - start);
    int[] editedOffsets = Arrays.copyOf(offsets, entryCount + 2);
    for (int later = index; later <= entryCount; later++) {
      editedOffsets[later + 1] = offsets[later] + entry.length;
    }
    return new RankNode(edited, editedOffsets, entryCount + 1, keyCount + 1);
  }

  /** Returns this node with {@code childKeyCount} keys below the entry at {@code index}. */
  RankNode withKeyCount(int index, int childKeyCount) {
    byte[] edited = row.clone();
    ByteBuffer.wrap(edited).putInt(offsets[index + 1] - Integer.BYTES, childKeyCount);
    return new RankNode(edited, offsets, entryCount, keyCount - getKeyCount(index) + childKeyCount);
  }

  /** Returns a node with the entries of this one, and then those of its {@code next} sibling. */
  RankNode appendNode(RankNode next) {
    return replaceEntries(
        entryCount, entryCount, List.of(Arrays.copyOfRange(next.row, 1, next.row.length)));
  }

  /** Returns a key for the entry of the node that starts at {@code index} after a split. */
  byte[] createSeparator(int index) {
    byte[] key = getKey(index);
    return isLeaf() ? Arrays.copyOf(key, Arrays.mismatch(getKey(index - 1), key) + 1) : key;
  }

  private int getKeyLength(int offset) {
    return BigEndian.getShort(row, offset);
  }

  private static ByteBuffer allocateEntry(byte[] key, int trailerBytes) {
    checkInvariant(key.length <= Short.MAX_VALUE, "the length of a rank key fits", key.length);
    return ByteBuffer.allocate(Short.BYTES + key.length + trailerBytes)
        .putShort((short) key.length)
        .put(key);
  }
}
