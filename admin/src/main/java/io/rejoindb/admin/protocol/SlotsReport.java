package io.rejoindb.admin.protocol;

import io.rejoindb.config.SlotOwnership;
import io.rejoindb.consensus.model.GroupId;
import java.util.List;
import java.util.UUID;

/**
 * One replica's applied slot ownership.
 *
 * @param isLeader whether the replica serves as its group's leader, and has applied the entries of
 *     all earlier leaders; only then is {@code ownership} current, and is there any progress
 */
public record SlotsReport(
    GroupId group, boolean isLeader, SlotOwnership ownership, List<Progress> progress) {

  /** The bytes that this leader has copied to the target of a move. */
  public record Progress(UUID moveId, long copiedBytes) {}
}
