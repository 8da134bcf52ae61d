package io.rejoindb.records.feed;

import io.rejoindb.records.row.RowKeys;
import io.rejoindb.resp.feed.Change;
import io.rejoindb.store.RowKey;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * How far a consumer has copied the existing records. It has the current value of every record
 * before {@code recordKey}, and of that record's elements before {@code elementPosition}.
 */
record CopyPosition(RowKey recordKey, byte[] elementPosition) {
  static CopyPosition ofRecord(RowKey recordKey) {
    return new CopyPosition(recordKey, new byte[0]);
  }

  static CopyPosition ofSlot(int slot) {
    return ofRecord(RowKeys.forRecord(slot, new byte[0]));
  }

  /** Returns whether the consumer has what {@code write} builds on. */
  boolean hasBase(Change.Write write) {
    byte[] baseKey = write.baseKey();
    if (baseKey == null) {
      return true;
    }
    int order = RowKeys.forRecord(baseKey).compareTo(recordKey);
    return order < 0
        || (order == 0 && elementPosition.length > 0 && Arrays.equals(baseKey, write.key()));
  }

  /** Returns the position after {@code change}, which is omitted if its base is missing. */
  CopyPosition advancePast(Change change) {
    return switch (change) {
      case Change.Write write when !hasBase(write) -> rewindTo(RowKeys.forRecord(write.key()));
      case Change.Write write when !Arrays.equals(write.baseKey(), write.key()) ->
          restartRecord(write.key());
      case Change.Deletion deletion -> restartRecord(deletion.key());
      case Change.Flush _, Change.Release _ -> rewindTo(recordKey);
      default -> this;
    };
  }

  /** Returns the earlier of this position and the start of the record at {@code key}. */
  CopyPosition rewindTo(RowKey key) {
    return key.compareTo(recordKey) <= 0 ? ofRecord(key) : this;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof CopyPosition position
        && recordKey.equals(position.recordKey)
        && Arrays.equals(elementPosition, position.elementPosition);
  }

  @Override
  public int hashCode() {
    return 31 * recordKey.hashCode() + Arrays.hashCode(elementPosition);
  }

  private CopyPosition restartRecord(byte[] key) {
    return RowKeys.forRecord(key).equals(recordKey) ? rewindTo(recordKey) : this;
  }
}
