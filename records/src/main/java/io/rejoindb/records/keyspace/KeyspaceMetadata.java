package io.rejoindb.records.keyspace;

import io.rejoindb.records.row.RowKeys;
import io.rejoindb.store.RowReader;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The mutable content of the metadata row, which every log entry rewrites. */
final class KeyspaceMetadata {
  private static final int ENCODED_SIZE = 6 * Long.BYTES;

  long keyCount;

  /** The highest number that has been given out as a version or a hash id. */
  long lastVersion;

  /** A key whose expiry time is at or before this time has expired, whatever any clock says. */
  long clockMillis;

  long tokenGeneration;
  long tokenGenerationAgeMillis;
  long tokenGenerationBytes;

  /**
   * The upper bound of the entry's time if the group's clocks disagreed, or 0. The row has it only
   * then or before a {@link #mark}, and earlier builds ignore it.
   */
  long upperBoundMillis;

  /** The row has it only if it is present. */
  EntryMark mark = EntryMark.NONE;

  // The versions above the first of these, up to the second, are not allocated. They are not
  // stored.
  private long lastReservedVersion = Long.MAX_VALUE;
  private long lastSkippedVersion;

  long allocateVersion() {
    if (lastVersion == lastReservedVersion) {
      lastVersion = lastSkippedVersion;
    }
    return ++lastVersion;
  }

  /**
   * Allocates the versions above {@code baseVersion} up to {@code maxVersion}, and then those above
   * all that have been given out so far.
   */
  void enterReservation(long baseVersion, long maxVersion) {
    lastReservedVersion = maxVersion;
    lastSkippedVersion = Math.max(lastVersion, maxVersion);
    lastVersion = baseVersion;
  }

  /** Returns how many versions were allocated since {@link #enterReservation}. */
  long countReservationUse(long baseVersion) {
    long skippedCount =
        lastVersion > lastReservedVersion ? lastSkippedVersion - lastReservedVersion : 0;
    return lastVersion - baseVersion - skippedCount;
  }

  static KeyspaceMetadata read(RowReader rows) {
    return decode(rows.getValue(RowKeys.METADATA));
  }

  static KeyspaceMetadata decode(byte @Nullable [] row) {
    KeyspaceMetadata metadata = new KeyspaceMetadata();
    if (row != null) {
      ByteBuffer source = ByteBuffer.wrap(row);
      metadata.keyCount = source.getLong();
      metadata.lastVersion = source.getLong();
      metadata.clockMillis = source.getLong();
      metadata.tokenGeneration = source.getLong();
      metadata.tokenGenerationAgeMillis = source.getLong();
      metadata.tokenGenerationBytes = source.getLong();
      metadata.upperBoundMillis = source.hasRemaining() ? source.getLong() : 0;
      if (source.hasRemaining()) {
        metadata.mark = new EntryMark(source.getLong(), source.getLong());
      }
    }
    return metadata;
  }

  byte[] encode() {
    ByteBuffer row =
        ByteBuffer.allocate(ENCODED_SIZE + 3 * Long.BYTES)
            .putLong(keyCount)
            .putLong(lastVersion)
            .putLong(clockMillis)
            .putLong(tokenGeneration)
            .putLong(tokenGenerationAgeMillis)
            .putLong(tokenGenerationBytes);
    if (mark.isPresent()) {
      return row.putLong(upperBoundMillis).putLong(mark.writerId()).putLong(mark.number()).array();
    }
    int length = ENCODED_SIZE + (upperBoundMillis == 0 ? 0 : Long.BYTES);
    return Arrays.copyOf(row.putLong(upperBoundMillis).array(), length);
  }
}
