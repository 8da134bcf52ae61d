package io.rejoindb.records.row;

import io.rejoindb.store.MetadataRow;
import io.rejoindb.store.RowFamily;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowRange;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The keys of the rows of one secondary index. They have no slot, so that a query needs one seek in
 * a group. A slot move therefore does not copy them: its target derives them from the records.
 *
 * <pre>
 * value            'i' id(8) field(1) 0 value key
 * missing value    'i' id(8) field(1) 1 key
 * unindexed record 'i' id(8) 0xff reason(1) key
 * build position   'm' 'b' id(8)
 * </pre>
 */
public record IndexKeys(long id) {
  public static final RowKey CATALOG = MetadataRow.INDEX_CATALOG.createKey();

  private static final int PREFIX_LENGTH = 1 + Long.BYTES + 2;
  private static final int UNINDEXED_SECTION = 0xff;
  private static final int PRESENT = 0;
  private static final int MISSING = 1;
  private static final byte[] EMPTY = {};

  /** Why a record has no rows for its values, so that every query reads it. Part of the format. */
  public enum UnindexedReason {
    /** Its values are too long or too many. */
    OVERSIZED,
    /** It has arrived with its slot, and its values are indexed once the group owns that. */
    DEFERRED
  }

  /** {@code value} is null for a record without a value of the field. */
  public RowKey forValue(int fieldIndex, byte @Nullable [] value, byte[] key) {
    return value == null
        ? createKey(fieldIndex, MISSING, EMPTY, key)
        : createKey(fieldIndex, PRESENT, value, key);
  }

  @SuppressWarnings("EnumOrdinal") // The order is part of the disk format.
  public RowKey forUnindexed(UnindexedReason reason, byte[] key) {
    return createKey(UNINDEXED_SECTION, reason.ordinal(), EMPTY, key);
  }

  /** Returns the key of the first record that the build has not reached. It exists until then. */
  public RowKey forBuildPosition() {
    return RowKey.of(MetadataRow.INDEX_BUILD_POSITION.allocateKey().putLong(id));
  }

  public RowRange getRange() {
    return RowRange.ofPrefix(RowFamily.INDEX.allocateKey(Long.BYTES).putLong(id).array());
  }

  public RowRange getValueRange(int fieldIndex, byte[] startValue, byte[] endValue) {
    return new RowRange(
        forValue(fieldIndex, startValue, EMPTY), forValue(fieldIndex, endValue, EMPTY));
  }

  /** Returns the rows of all values of a field, or else those of the records without one. */
  public RowRange getFieldRange(int fieldIndex, boolean hasValue) {
    return RowRange.ofPrefix(forValue(fieldIndex, hasValue ? EMPTY : null, EMPTY).bytes());
  }

  public RowRange getUnindexedRange(UnindexedReason reason) {
    return RowRange.ofPrefix(forUnindexed(reason, EMPTY).bytes());
  }

  /** Returns the record's key in a result of {@link #forUnindexed}. */
  public static byte[] getUnindexedKey(RowKey rowKey) {
    return rowKey.getSuffix(PREFIX_LENGTH);
  }

  /** Returns whether {@code rowKey}, which is for a record's value, is for {@code value}. */
  public static boolean isRowOf(RowKey rowKey, byte[] value) {
    int end = PREFIX_LENGTH + value.length;
    return end <= rowKey.bytes().length
        && Arrays.equals(rowKey.bytes(), PREFIX_LENGTH, end, value, 0, value.length);
  }

  private RowKey createKey(int section, int kind, byte[] value, byte[] key) {
    ByteBuffer bytes = RowFamily.INDEX.allocateKey(PREFIX_LENGTH - 1 + value.length + key.length);
    return RowKey.of(bytes.putLong(id).put((byte) section).put((byte) kind).put(value).put(key));
  }
}
