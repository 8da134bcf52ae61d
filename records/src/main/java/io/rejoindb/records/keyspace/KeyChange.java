package io.rejoindb.records.keyspace;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A logical change. A write's {@code expiryTime} is in Unix milliseconds, or {@link
 * StoredRecord#NO_EXPIRY}. If its {@code baseKey} is null, it holds the whole value. Otherwise it
 * holds the difference from the value that {@code baseKey} had before the transaction; that is the
 * written key itself, unless the value was renamed.
 */
public sealed interface KeyChange {
  /** The deletion of all keys of the group. */
  record Flush() implements KeyChange {}

  /**
   * The end of a record, which the same transaction may have created without reporting it.
   *
   * @param version the last version of the record
   */
  record Deletion(byte[] key, long version, boolean isExpiry) implements KeyChange {}

  /** A string of {@code length} bytes: its base, overwritten and extended by {@code segments}. */
  record StringWrite(
      byte[] key,
      long version,
      long expiryTime,
      byte @Nullable [] baseKey,
      int length,
      List<Segment> segments)
      implements KeyChange {}

  /** A hash: its base, with {@code fields} and without {@code removedNames}. */
  record HashWrite(
      byte[] key,
      long version,
      long expiryTime,
      byte @Nullable [] baseKey,
      List<HashField> fields,
      List<byte[]> removedNames)
      implements KeyChange {}

  /** The bytes of a string from {@code offset} on. */
  record Segment(int offset, byte[] content) {}
}
