package io.rejoindb.records.row;

import io.rejoindb.resp.feed.HashField;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;

/**
 * The form of an element whose name is too long for a row's key, from group format 7 on.
 *
 * <pre>
 * stored name   prefix(16384) sha256(name)(32)
 * stored value  nameLength(4) name value
 * </pre>
 *
 * No other stored name exceeds the prefix's length.
 */
public final class LongNames {
  public static final int PREFIX_BYTES = 16 << 10;
  public static final int DIGEST_BYTES = 32;

  /** The offset of the name in the stored value. */
  public static final int NAME_OFFSET = Integer.BYTES;

  private LongNames() {}

  /** The result is the same for a name and for its stored name. */
  public static boolean isLong(byte[] name) {
    return name.length > PREFIX_BYTES;
  }

  public static byte[] toStoredName(byte[] name) {
    if (!isLong(name)) {
      return name;
    }
    try {
      return ByteBuffer.allocate(PREFIX_BYTES + DIGEST_BYTES)
          .put(name, 0, PREFIX_BYTES)
          .put(MessageDigest.getInstance("SHA-256").digest(name))
          .array();
    } catch (NoSuchAlgorithmException failure) {
      throw new IllegalStateException(failure);
    }
  }

  public static byte[] toStoredValue(byte[] name, byte[] value) {
    return isLong(name)
        ? ByteBuffer.allocate(NAME_OFFSET + name.length + value.length)
            .putInt(name.length)
            .put(name)
            .put(value)
            .array()
        : value;
  }

  /** Returns the offset of the value in a stored value that starts with {@code firstBytes}. */
  public static int getValueOffset(byte[] firstBytes) {
    return NAME_OFFSET + ByteBuffer.wrap(firstBytes).getInt();
  }

  /** Reverses {@link #toStoredName} and {@link #toStoredValue}. */
  public static HashField decodeElement(byte[] storedName, byte[] storedValue) {
    if (!isLong(storedName)) {
      return new HashField(storedName, storedValue);
    }
    int valueOffset = getValueOffset(storedValue);
    return new HashField(
        Arrays.copyOfRange(storedValue, NAME_OFFSET, valueOffset),
        Arrays.copyOfRange(storedValue, valueOffset, storedValue.length));
  }
}
