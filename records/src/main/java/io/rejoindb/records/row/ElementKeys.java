package io.rejoindb.records.row;

import io.rejoindb.store.RowFamily;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowRange;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The keys of the rows of one collection. They hold its id instead of its key, so that it is
 * renamed or deleted without touching them.
 *
 * <pre>
 * element          'f' slot(2) id(8) [crc32c(name)(4)] name
 * chunked element  'd' slot(2) id(8) [crc32c(name)(4)] name
 * rank node        'n' slot(2) id(8) nodeId(8)
 * </pre>
 *
 * The checksum, which only {@link Layout#HASHED_ELEMENTS} has, is the cursor of {@code HSCAN}.
 */
public record ElementKeys(int slot, long id, Layout layout) {
  private static final int PREFIX_LENGTH = 1 + Short.BYTES + Long.BYTES;

  public RowKey forElement(byte[] name) {
    return forStoredName(LongNames.toStoredName(name));
  }

  /** {@code name} is the result of {@link LongNames#toStoredName}. */
  public RowKey forStoredName(byte[] name) {
    ByteBuffer key = allocateKey(RowFamily.FIELD, getNameOffset() - PREFIX_LENGTH + name.length);
    return RowKey.of((isHashed() ? key.putInt(RowKey.computeHash(name)) : key).put(name));
  }

  /** Returns the key of the reference to the chunks of the element at {@code elementKey}. */
  public static RowKey forChunkReference(RowKey elementKey) {
    byte[] key = elementKey.bytes().clone();
    key[0] = RowFamily.CHUNKED_FIELD.getPrefix();
    return new RowKey(key);
  }

  public RowKey forNode(long nodeId) {
    return RowKey.of(allocateKey(RowFamily.RANK_NODE, Long.BYTES).putLong(nodeId));
  }

  /** Returns the collection's rows in {@code family}. */
  public RowRange getRange(RowFamily family) {
    return RowRange.ofPrefix(allocateKey(family, 0).array());
  }

  /** Returns the element rows from {@code position} on. An empty position precedes all. */
  public RowRange getElementsFrom(byte[] position) {
    return getRange(RowFamily.FIELD)
        .startAt(RowKey.of(allocateKey(RowFamily.FIELD, position.length).put(position)));
  }

  /** Returns the position at which a scan reaches an element: its checksum, or else its name. */
  public byte[] getPosition(RowKey elementKey) {
    return isHashed()
        ? Arrays.copyOfRange(elementKey.bytes(), PREFIX_LENGTH, getNameOffset())
        : getName(elementKey);
  }

  /** Returns whether the element at {@code elementKey} has one of the {@link LongNames}. */
  public boolean hasLongName(RowKey elementKey) {
    return elementKey.bytes().length - getNameOffset() > LongNames.PREFIX_BYTES;
  }

  /** Returns the stored name, which is the name itself unless {@link #hasLongName}. */
  public byte[] getName(RowKey elementKey) {
    return elementKey.getSuffix(getNameOffset());
  }

  private boolean isHashed() {
    return layout == Layout.HASHED_ELEMENTS;
  }

  private int getNameOffset() {
    return PREFIX_LENGTH + (isHashed() ? Integer.BYTES : 0);
  }

  private ByteBuffer allocateKey(RowFamily family, int suffixLength) {
    return family.allocateKey(PREFIX_LENGTH - 1 + suffixLength).putShort((short) slot).putLong(id);
  }
}
