package io.rejoindb.admin.protocol;

import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupId;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * One replica's applied slot ownership.
 *
 * @param isLeader whether the replica serves as its group's leader, and has applied the entries of
 *     all earlier leaders; only then is {@code ownership} current, and is there any progress
 * @param isRetired whether the leader refuses all slots after {@code remove-group}; null from an
 *     earlier release
 * @param disputedSlots the slots that the leader owns but refuses; null from an earlier release
 */
public record SlotsReport(
    GroupId group,
    boolean isLeader,
    SlotOwnership ownership,
    List<Progress> progress,
    @Nullable Boolean isRetired,
    @Nullable SlotSet disputedSlots) {
  public SlotsReport(
      GroupId group, boolean isLeader, SlotOwnership ownership, List<Progress> progress) {
    this(group, isLeader, ownership, progress, false, null);
  }

  /** The bytes that this leader has copied to the target of a move. */
  public record Progress(UUID moveId, long copiedBytes) {}
}
