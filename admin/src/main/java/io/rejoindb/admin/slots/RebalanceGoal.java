package io.rejoindb.admin.slots;

import io.rejoindb.consensus.model.GroupId;
import java.util.Set;

/**
 * What a rebalance aims for.
 *
 * @param tolerance by which fraction of the mean a group's load or size may deviate
 * @param emptiedGroups give away all their slots
 * @param isolatedSlots each gets a group to itself
 */
public record RebalanceGoal(
    double tolerance, Set<GroupId> emptiedGroups, Set<Integer> isolatedSlots) {
  public static final RebalanceGoal DEFAULT = new RebalanceGoal(0.1, Set.of(), Set.of());
}
