package io.rejoindb.store.entry;

import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowRange;
import io.rejoindb.store.Varints;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One effect of a command.
 *
 * @param tag one of the tags of {@link EntryPayload}
 * @param key the row, the start of the deleted range, or log data, whose first byte is no family
 * @param operand the new value, the end of the deleted range, or null for a deleted row
 */
public record RowChange(byte tag, RowKey key, byte @Nullable [] operand) {
  public static RowChange put(RowKey key, byte[] value) {
    return new RowChange(EntryPayload.TAG_PUT, key, value);
  }

  public static RowChange delete(RowKey key) {
    return new RowChange(EntryPayload.TAG_DELETE, key, null);
  }

  public static RowChange deleteRange(RowRange range) {
    return new RowChange(EntryPayload.TAG_DELETE_RANGE, range.start(), range.end().bytes());
  }

  /** Returns a record that RocksDB skips when it applies a batch. */
  static RowChange createLogData(ByteBuffer content) {
    return new RowChange(EntryPayload.TAG_LOG_DATA, RowKey.of(content), null);
  }

  public boolean isLogData() {
    return tag == EntryPayload.TAG_LOG_DATA;
  }

  public boolean isRange() {
    return tag == EntryPayload.TAG_DELETE_RANGE;
  }

  /** Returns whether this deletes a whole family. Other ranges hold only unreachable rows. */
  public boolean isFamilyDeletion() {
    return isRange() && key.bytes().length == 1;
  }

  public int getEncodedSize() {
    return 1 + getStringSize(key.bytes()) + (operand == null ? 0 : getStringSize(operand));
  }

  public void encode(ByteBuffer target) {
    writeString(target.put(tag), key.bytes());
    if (operand != null) {
      writeString(target, operand);
    }
  }

  private static int getStringSize(byte[] string) {
    return Varints.getSize(string.length) + string.length;
  }

  private static void writeString(ByteBuffer target, byte[] string) {
    Varints.writeLong(target, string.length).put(string);
  }
}
