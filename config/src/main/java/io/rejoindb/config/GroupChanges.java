package io.rejoindb.config;

import io.rejoindb.consensus.model.GroupId;
import java.util.List;
import java.util.Set;

/**
 * The groups that were added and removed since the cluster was created. They name processes only:
 * which group owns a slot is decided in the groups' logs. A group id is never reused.
 *
 * @param additionSizes the number of groups of each {@code add-groups}, in order
 */
public record GroupChanges(List<Integer> additionSizes, Set<GroupId> removedGroups) {
  public static final GroupChanges NONE = new GroupChanges(List.of(), Set.of());

  public GroupChanges {
    additionSizes = List.copyOf(additionSizes);
    removedGroups = Set.copyOf(removedGroups);
    if (additionSizes.stream().anyMatch(size -> size < 1)) {
      throw new IllegalArgumentException("additionSizes must be positive: " + additionSizes);
    }
  }
}
