package io.rejoindb.admin.protocol;

import java.util.List;

/**
 * One replica's estimates for those slots of its group that have traffic or keys.
 *
 * @param groupIdLimit one above the highest group that the replica has heard of
 */
public record SlotUsageReport(int groupIdLimit, List<SlotUsage> slots) {
  /** The traffic since the process started, and the size if it was requested. */
  public record SlotUsage(
      int slot,
      long requestCount,
      long writeCount,
      long inputBytes,
      long keyCount,
      long sizeBytes) {}
}
