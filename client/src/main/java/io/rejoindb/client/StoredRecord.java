package io.rejoindb.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * A record as one read saw it: a {@link StringRecord}, a {@link HashRecord} or a {@link
 * CollectionRecord}.
 */
public sealed interface StoredRecord {
  String key();

  /** Returns a positive number that increases with each change and never repeats. */
  long version();

  /** Returns this record as a string record, or throws an {@link IllegalStateException}. */
  default StringRecord asString() {
    if (this instanceof StringRecord string) {
      return string;
    }
    throw new IllegalStateException("key " + key() + " holds no string");
  }

  /** Returns this record as a hash record, or throws an {@link IllegalStateException}. */
  default HashRecord asHash() {
    if (this instanceof HashRecord hash) {
      return hash;
    }
    throw new IllegalStateException("key " + key() + " holds no hash");
  }

  /** A record with one value. */
  record StringRecord(String key, long version, byte[] value) implements StoredRecord {
    /** Returns the value decoded as UTF-8. */
    public String getText() {
      return new String(value, UTF_8);
    }
  }

  /**
   * A set, a sorted set, a list or a stream.
   *
   * @param type as {@code TYPE} replies it
   * @param elements as {@code SMEMBERS}, {@code ZRANGE WITHSCORES} or {@code LRANGE} reply them;
   *     for each entry of a stream its id, its number of fields, and their names and values
   */
  record CollectionRecord(String key, long version, String type, List<byte[]> elements)
      implements StoredRecord {}

  /** A record with named fields. */
  record HashRecord(String key, long version, Map<String, byte[]> fields) implements StoredRecord {
    /** Returns the value of {@code field} decoded as UTF-8. */
    public Optional<String> getText(String field) {
      return Optional.ofNullable(fields.get(field)).map(value -> new String(value, UTF_8));
    }
  }
}
