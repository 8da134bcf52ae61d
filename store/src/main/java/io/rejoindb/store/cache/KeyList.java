package io.rejoindb.store.cache;

import io.rejoindb.store.RowFamily;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowRange;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Names the sorted list of all keys of one partition, large hash or indexed value. The {@link
 * RowCache} holds such a list like a row, so that a scan is the lookup of the list and then of each
 * key.
 *
 * <p>The cached value has each key without the prefix, after a 2-byte length. It is null if the
 * rows are too many or too large to be listed.
 *
 * @param cacheKey a zero byte, which is no row family, and then the prefix of the listed keys
 */
record KeyList(RowKey cacheKey) {
  static final int MAX_KEY_COUNT = 64;

  private static final int MAX_ENCODED_BYTES = 4 << 10;
  private static final int SLOT_PREFIX_LENGTH = 1 + Short.BYTES;
  private static final int HASH_PREFIX_LENGTH = SLOT_PREFIX_LENGTH + Long.BYTES;

  /** Returns the list to which {@code key} belongs, or null if it belongs to none. */
  static @Nullable KeyList findForKey(RowKey key) {
    int prefixLength = findPrefixLength(key.bytes());
    if (prefixLength == 0) {
      return null;
    }
    byte[] cacheKey = new byte[1 + prefixLength];
    System.arraycopy(key.bytes(), 0, cacheKey, 1, prefixLength);
    return new KeyList(new RowKey(cacheKey));
  }

  /** Returns the list to which every key of {@code range} belongs, or null if there is none. */
  static @Nullable KeyList findForRange(RowRange range) {
    KeyList list = findForKey(range.start());
    return list != null && range.end().compareTo(list.getRange().end()) <= 0 ? list : null;
  }

  RowRange getRange() {
    return RowRange.ofPrefix(cacheKey.getSuffix(1));
  }

  /** Returns the cached value for the sorted {@code keys}, which is null if they do not fit. */
  byte @Nullable [] encodeKeys(List<RowKey> keys) {
    int prefixLength = getPrefixLength();
    int length = 0;
    for (RowKey key : keys) {
      length += Short.BYTES + key.bytes().length - prefixLength;
    }
    if (keys.size() > MAX_KEY_COUNT || length > MAX_ENCODED_BYTES) {
      return null;
    }
    byte[] encoded = new byte[length];
    ByteBuffer target = ByteBuffer.wrap(encoded);
    for (RowKey key : keys) {
      int suffixLength = key.bytes().length - prefixLength;
      target.putShort((short) suffixLength).put(key.bytes(), prefixLength, suffixLength);
    }
    return encoded;
  }

  List<RowKey> decodeKeys(byte[] encoded) {
    int prefixLength = getPrefixLength();
    List<RowKey> keys = new ArrayList<>();
    ByteBuffer source = ByteBuffer.wrap(encoded);
    while (source.hasRemaining()) {
      int suffixLength = source.getShort();
      byte[] key = Arrays.copyOfRange(cacheKey.bytes(), 1, 1 + prefixLength + suffixLength);
      source.get(key, prefixLength, suffixLength);
      keys.add(new RowKey(key));
    }
    return keys;
  }

  /** Returns {@code encoded} with or without {@code key}, as {@link #encodeKeys} does. */
  byte @Nullable [] updateKeys(byte[] encoded, RowKey key, boolean hasRow) {
    List<RowKey> keys = decodeKeys(encoded);
    int index = Collections.binarySearch(keys, key);
    if (hasRow && index < 0) {
      keys.add(-index - 1, key);
    } else if (!hasRow && index >= 0) {
      keys.remove(index);
    }
    return encodeKeys(keys);
  }

  private int getPrefixLength() {
    return cacheKey.bytes().length - 1;
  }

  /**
   * A field's prefix ends with its hash's id, a lookup row's with its term, and a record's with its
   * first closing brace.
   */
  private static int findPrefixLength(byte[] key) {
    if (key[0] == RowFamily.FIELD.getPrefix() || key[0] == RowFamily.LOOKUP.getPrefix()) {
      return key.length < HASH_PREFIX_LENGTH ? 0 : HASH_PREFIX_LENGTH;
    }
    if (key[0] == RowFamily.RECORD.getPrefix()) {
      for (int index = SLOT_PREFIX_LENGTH; index < key.length; index++) {
        if (key[index] == '}') {
          return index + 1;
        }
      }
    }
    return 0;
  }
}
