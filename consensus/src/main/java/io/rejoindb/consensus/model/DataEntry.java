package io.rejoindb.consensus.model;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * An entry for the state machine. A leader's own entries have an empty payload, which changes
 * nothing. The payload is shared between threads and must not be modified.
 */
public record DataEntry(LogPosition position, byte[] payload) implements LogEntry {
  public static DataEntry createEmpty(LogPosition position) {
    return new DataEntry(position, new byte[0]);
  }

  @Override
  public int estimateByteCount() {
    return 32 + payload.length;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof DataEntry entry
        && position.equals(entry.position)
        && Arrays.equals(payload, entry.payload);
  }

  @Override
  public int hashCode() {
    return position.hashCode();
  }

  @Override
  public String toString() {
    return "DataEntry[" + position + ", " + payload.length + " bytes]";
  }
}
