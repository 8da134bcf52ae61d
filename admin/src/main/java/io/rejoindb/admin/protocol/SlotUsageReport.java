package io.rejoindb.admin.protocol;

import io.rejoindb.consensus.model.MemberName;
import java.util.List;

/**
 * One replica's estimates for those slots of its group that have traffic or keys.
 *
 * @param groupIdLimit one above the highest group that the replica has heard of
 * @param addedMembers the members of any group that it knows beyond those of the layout
 */
public record SlotUsageReport(
    int groupIdLimit, List<SlotUsage> slots, List<MemberName> addedMembers) {

  public SlotUsageReport {
    addedMembers = List.copyOf(addedMembers);
  }

  public SlotUsageReport(int groupIdLimit, List<SlotUsage> slots) {
    this(groupIdLimit, slots, List.of());
  }

  /** The traffic since the process started, and the size if it was requested. */
  public record SlotUsage(
      int slot,
      long requestCount,
      long writeCount,
      long inputBytes,
      long keyCount,
      long sizeBytes) {}
}
