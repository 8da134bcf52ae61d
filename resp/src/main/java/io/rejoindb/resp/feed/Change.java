package io.rejoindb.resp.feed;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One element of a {@link CommittedTransaction}. Its arrays and sets must not be modified. */
public sealed interface Change {
  /** A new state of one record. */
  sealed interface Write extends Change {
    byte[] key();

    long version();

    /** Returns when the record expires, in Unix milliseconds, or 0 if it does not. */
    long expiryTime();

    /**
     * Returns null if this write holds the whole value. Otherwise it holds the difference from the
     * value that the returned key had before the transaction; that is the written key itself,
     * unless the value was renamed.
     */
    byte @Nullable [] baseKey();
  }

  /**
   * A write of a collection: its base, with {@link #elements} and without {@link #removedNames}.
   */
  sealed interface ElementWrite extends Write {
    /** Returns the name that {@code TYPE} replies. Later releases may add types. */
    String type();

    List<HashField> elements();

    List<byte[]> removedNames();
  }

  /** A string of {@code length} bytes: its base, overwritten and extended by {@code segments}. */
  record StringWrite(
      byte[] key,
      long version,
      long expiryTime,
      byte @Nullable [] baseKey,
      int length,
      List<Segment> segments)
      implements Write {
    public static StringWrite ofValue(byte[] key, long version, long expiryTime, byte[] value) {
      return new StringWrite(
          key, version, expiryTime, null, value.length, List.of(new Segment(0, value)));
    }

    /** Returns the new value. {@code baseValue} is that of {@link #baseKey}, or empty. */
    public byte[] computeValue(byte[] baseValue) {
      ByteBuffer value = ByteBuffer.wrap(Arrays.copyOf(baseValue, length));
      segments.forEach(segment -> value.put(segment.offset, segment.content));
      return value.array();
    }
  }

  /** A hash: its base, with {@code fields} and without {@code removedNames}. */
  record HashWrite(
      byte[] key,
      long version,
      long expiryTime,
      byte @Nullable [] baseKey,
      List<HashField> fields,
      List<byte[]> removedNames)
      implements ElementWrite {
    @Override
    public String type() {
      return "hash";
    }

    @Override
    public List<HashField> elements() {
      return fields;
    }
  }

  /**
   * A set, a sorted set or a list. An element of a set has the member as its name and an empty
   * value, and one of a sorted set has the score as its value, in decimal. The name of an element
   * of a list is its position: the list is in the bytewise order of the names.
   */
  record CollectionWrite(
      byte[] key,
      long version,
      long expiryTime,
      byte @Nullable [] baseKey,
      String type,
      List<HashField> elements,
      List<byte[]> removedNames)
      implements ElementWrite {}

  /**
   * The end of a record, which the consumer may never have seen.
   *
   * @param version the last version of the record
   */
  record Deletion(byte[] key, long version, boolean isExpiry) implements Change {}

  /** The deletion of all keys in {@code slots}. */
  record Flush(BitSet slots) implements Change {}

  /**
   * The later changes of {@code slots} follow the {@link Acquire} of {@code epoch} in another
   * stream.
   *
   * @param isCopied false if the copy of the existing records had not passed all of {@code slots}
   * @param targetCursor leads to the start of that stream
   */
  record Release(BitSet slots, long epoch, boolean isCopied, int targetGroup, String targetCursor)
      implements Change {}

  /** The stream has the changes of {@code slots} from here on. */
  record Acquire(BitSet slots, long epoch) implements Change {}

  /** The bytes of a string from {@code offset} on. */
  record Segment(int offset, byte[] content) {}
}
