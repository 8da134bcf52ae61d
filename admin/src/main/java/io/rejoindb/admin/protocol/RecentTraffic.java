package io.rejoindb.admin.protocol;

import java.util.Map;

/**
 * The data requests that one replica answered within the last {@code windowMillis}.
 *
 * @param readCountsByMicros successful reads, by the upper bound of their latency bucket
 * @param errorCount the replies {@code NOTAPPLIED} and {@code UNKNOWNOUTCOME}
 */
public record RecentTraffic(
    long windowMillis,
    Map<Long, Long> readCountsByMicros,
    Map<Long, Long> writeCountsByMicros,
    long errorCount) {
  public RecentTraffic {
    if (windowMillis <= 0) {
      throw new IllegalArgumentException("windowMillis must be positive, but is " + windowMillis);
    }
    readCountsByMicros = Map.copyOf(readCountsByMicros);
    writeCountsByMicros = Map.copyOf(writeCountsByMicros);
  }
}
