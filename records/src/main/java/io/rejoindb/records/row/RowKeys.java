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
 * chunk          'c' slotTag(2) valueId(8) index(2)
 * staged values  'c'
 * expiry         'x' time(8) key
 * </pre>
 *
 * {@link ElementKeys} has those of collections.
 */
public final class RowKeys {
  public static final RowKey METADATA = MetadataRow.KEYSPACE.createKey();
  public static final RowKey STAGED_VALUES = StagingSpans.ROW_KEY;

  public static final int RECORD_KEY_OFFSET = 1 + Short.BYTES;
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

  /** Returns the slot of a record, or of a row of a collection. */
  public static int getSlot(RowKey key) {
    return BigEndian.getShort(key.bytes(), 1);
  }

  public static boolean isWithinOneSlot(RowRange range) {
    return range.start().bytes().length >= RECORD_KEY_OFFSET
        && range.end().compareTo(forRecord(getSlot(range.start()) + 1, new byte[0])) <= 0;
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
