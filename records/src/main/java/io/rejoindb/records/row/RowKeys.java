package io.rejoindb.records.row;

import io.rejoindb.resp.HashSlots;
import io.rejoindb.store.MetadataRow;
import io.rejoindb.store.RowFamily;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowRange;
import io.rejoindb.store.entry.StagingSpans;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The keys of rows. All integers are big-endian.
 *
 * <pre>
 * record         'r' slot(2) key
 * field          'f' slot(2) hashId(8) crc32c(field)(4) field
 * chunked field  'd' slot(2) hashId(8) crc32c(field)(4) field
 * chunk          'c' slotTag(2) valueId(8) index(2)
 * staged values  'c'
 * expiry         'x' time(8) key
 * </pre>
 *
 * Fields are keyed by an id that their slot never reuses, so a hash is renamed or deleted without
 * touching them, and by their CRC, which is the cursor of {@code HSCAN}.
 */
public final class RowKeys {
  public static final RowKey METADATA = MetadataRow.KEYSPACE.createKey();
  public static final RowKey STAGED_VALUES = StagingSpans.ROW_KEY;

  public static final int RECORD_KEY_OFFSET = 1 + Short.BYTES;
  public static final int FIELD_HASH_OFFSET = 1 + Short.BYTES + Long.BYTES;
  public static final int FIELD_NAME_OFFSET = FIELD_HASH_OFFSET + Integer.BYTES;
  public static final int EXPIRY_KEY_OFFSET = 1 + Long.BYTES;

  private RowKeys() {}

  public static RowKey forRecord(byte[] key) {
    return forRecord(HashSlots.computeSlot(key), key);
  }

  public static RowKey forRecord(int slot, byte[] key) {
    byte[] bytes = new byte[RECORD_KEY_OFFSET + key.length];
    System.arraycopy(key, 0, bytes, RECORD_KEY_OFFSET, key.length);
    bytes[0] = RowFamily.RECORD.getPrefix();
    BigEndian.putShort(bytes, 1, (short) slot);
    return new RowKey(bytes);
  }

  public static boolean isRecordOf(RowKey recordKey, byte[] key) {
    byte[] bytes = recordKey.bytes();
    return Arrays.equals(bytes, RECORD_KEY_OFFSET, bytes.length, key, 0, key.length);
  }

  /** Returns the slot of a record, a field or a chunked field. */
  public static int getSlot(RowKey key) {
    return BigEndian.getShort(key.bytes(), 1);
  }

  public static boolean isWithinOneSlot(RowRange range) {
    return range.start().bytes().length >= RECORD_KEY_OFFSET
        && range.end().compareTo(forRecord(getSlot(range.start()) + 1, new byte[0])) <= 0;
  }

  /** Returns the prefix of the field rows of a hash. */
  public static byte[] forHash(int slot, long hashId) {
    return RowFamily.FIELD
        .allocateKey(Short.BYTES + Long.BYTES)
        .putShort((short) slot)
        .putLong(hashId)
        .array();
  }

  public static RowKey forField(byte[] hashPrefix, byte[] name) {
    return forField(hashPrefix, RowKey.computeHash(name), name);
  }

  public static RowKey forField(byte[] hashPrefix, int nameHash, byte[] name) {
    return RowKey.of(
        ByteBuffer.allocate(FIELD_NAME_OFFSET + name.length)
            .put(hashPrefix)
            .putInt(nameHash)
            .put(name));
  }

  /** Converts the key or prefix of field rows to that of their references to chunked values. */
  public static RowKey forChunkedField(byte[] fieldKey) {
    byte[] key = fieldKey.clone();
    key[0] = RowFamily.CHUNKED_FIELD.getPrefix();
    return new RowKey(key);
  }

  public static RowKey forChunk(int slot, long valueId, int index) {
    ByteBuffer key = RowFamily.CHUNK.allocateKey(SlotTag.getSize(slot) + Long.BYTES + Short.BYTES);
    return RowKey.of(SlotTag.writeSlot(key, slot).putLong(valueId).putShort((short) index));
  }

  public static RowKey forExpiry(long timeMillis, byte[] key) {
    return RowKey.of(
        RowFamily.EXPIRY.allocateKey(Long.BYTES + key.length).putLong(timeMillis).put(key));
  }

  public static long getExpiryTime(RowKey expiryKey) {
    return BigEndian.getLong(expiryKey.bytes(), 1);
  }
}
