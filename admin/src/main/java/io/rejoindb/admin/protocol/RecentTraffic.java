package io.rejoindb.admin.protocol;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The data requests that one replica answered within the last {@code windowMillis}.
 *
 * @param readCountsByMicros successful reads, by the upper bound of their latency bucket
 * @param errorCount the replies {@code NOTAPPLIED} and {@code UNKNOWNOUTCOME}
 * @param servingMillis the part of the window since the process last started to serve; null if it
 *     never has
 */
public record RecentTraffic(
    long windowMillis,
    Map<Long, Long> readCountsByMicros,
    Map<Long, Long> writeCountsByMicros,
    long errorCount,
    @Nullable Long servingMillis) {
  public RecentTraffic {
    if (windowMillis <= 0) {
      throw new IllegalArgumentException("windowMillis must be positive, but is " + windowMillis);
    }
    readCountsByMicros = Map.copyOf(readCountsByMicros);
    writeCountsByMicros = Map.copyOf(writeCountsByMicros);
  }
}
