package io.rejoindb.resp.feed;

import io.rejoindb.resp.Reply;
import java.nio.ByteBuffer;
import java.util.AbstractList;
import java.util.Arrays;

/**
 * The fields of a small hash as a view of their encoding. Objects for each field would take up to
 * 20 times as much heap, so they are created on access.
 */
public final class PackedFields extends AbstractList<HashField> {
  private final byte[] source;

  /** The offset of the length of each name and value. */
  private final char[] offsets;

  /**
   * Wraps {@code source}, which is shorter than 64 KiB. From {@code startOffset} on it has
   * alternating names and values, each after a 2-byte length.
   */
  public PackedFields(byte[] source, int startOffset) {
    this.source = source;
    char[] foundOffsets = new char[source.length / Short.BYTES];
    int stringCount = 0;
    for (int offset = startOffset; offset < source.length; ) {
      foundOffsets[stringCount++] = (char) offset;
      offset += Short.BYTES + readLength(source, offset);
    }
    offsets = Arrays.copyOf(foundOffsets, stringCount);
  }

  @Override
  public HashField get(int index) {
    return new HashField(getString(2 * index).toBytes(), getString(2 * index + 1).toBytes());
  }

  @Override
  public int size() {
    return offsets.length / 2;
  }

  /** Returns the index of the field with {@code name}, or -1. */
  public int findName(byte[] name) {
    for (int index = 0; index < offsets.length; index += 2) {
      if (Arrays.equals(
          source, offsets[index] + Short.BYTES, offsets[index + 1], name, 0, name.length)) {
        return index / 2;
      }
    }
    return -1;
  }

  /** Returns the heap of the arrays that this list retains. */
  public long getRetainedBytes() {
    return source.length + (long) Character.BYTES * offsets.length;
  }

  Reply toReply() {
    return Reply.array(new Elements());
  }

  private Reply.Bulk getString(int index) {
    return new Reply.Bulk(source, offsets[index] + Short.BYTES, readLength(source, offsets[index]));
  }

  private static int readLength(byte[] source, int offset) {
    return ByteBuffer.wrap(source).getShort(offset);
  }

  /** The alternating names and values, as the elements of a reply. */
  public final class Elements extends AbstractList<Reply> {
    @Override
    public Reply get(int index) {
      return getString(index);
    }

    @Override
    public int size() {
      return offsets.length;
    }

    public PackedFields getFields() {
      return PackedFields.this;
    }
  }
}
