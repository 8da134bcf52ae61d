package io.rejoindb.admin.protocol;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * The exhaustible resources of one process. A part is null if it is absent or cannot be measured.
 *
 * @param certificateExpiryTime the earliest of the TLS certificate in use and its issuers
 */
public record ResourceUsage(
    @Nullable Disk disk,
    @Nullable Memory memory,
    @Nullable Keyspace keyspace,
    @Nullable Instant certificateExpiryTime) {
  /**
   * A volume and its file system.
   *
   * @param dataBytes the files of the record store
   * @param volumeBytes all files of the volume
   */
  public record Disk(long dataBytes, long volumeBytes, long freeBytes, long totalBytes) {}

  /** The process's resident set and its Java heap. */
  public record Memory(long residentBytes, long heapBytes, long maxHeapBytes) {}

  /** New exactly-once tokens are refused once {@code tokenBytes} reaches {@code maxTokenBytes}. */
  public record Keyspace(long keyCount, long tokenBytes, long maxTokenBytes) {}
}
