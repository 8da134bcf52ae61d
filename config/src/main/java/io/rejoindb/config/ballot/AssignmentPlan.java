package io.rejoindb.config.ballot;

import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupId;
import java.util.Set;
import java.util.SortedMap;
import java.util.UUID;

/**
 * The result of the {@link AssignmentFunction}.
 *
 * @param slotsByGroup each slot is in exactly one of these sets
 * @param completedMoves the ids of the moves that end as they would have without the ballot
 * @param emptySlots those of which no group has a complete copy
 * @param conflicts the copies that the plan deletes, although they may have writes that the new
 *     owner lacks and that no forced recovery has given up. Only the claims of builds before format
 *     6, or a history that kept running beside its forced successor, leave such copies.
 */
public record AssignmentPlan(
    SortedMap<GroupId, SlotSet> slotsByGroup,
    Set<UUID> completedMoves,
    SlotSet emptySlots,
    SortedMap<GroupId, SlotSet> conflicts) {
  public SlotSet getSlots(GroupId group) {
    return slotsByGroup.getOrDefault(group, SlotSet.EMPTY);
  }
}
