package io.rejoindb.backup.plan;

import io.rejoindb.config.BallotState;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.GroupChanges;
import io.rejoindb.config.GroupList;
import io.rejoindb.config.SlotAssignment;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.consensus.model.GroupId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/** Finds the groups of a cluster in their logs, since any {@code group-changes} may be outdated. */
public final class ListedGroups {
  private ListedGroups() {}

  /**
   * Returns the layout of the groups that have one of {@code logs}, that those logs name, or whose
   * ids are below {@code minIdLimit}. It omits the later additions of {@code configured}, which
   * cannot have slots.
   */
  public static ClusterLayout resolveLayout(
      ClusterLayout configured,
      int minIdLimit,
      Collection<Map.Entry<GroupId, SlotOwnership>> logs) {
    Set<GroupId> removedGroups = new TreeSet<>(configured.changes().removedGroups());
    GroupList listedGroups =
        logs.stream()
            .map(log -> log.getValue().ballotState())
            .max(
                Comparator.comparingInt(BallotState::assignedNumber)
                    .thenComparingInt(state -> state.lock().number()))
            .orElse(BallotState.NONE)
            .groups();
    removedGroups.addAll(listedGroups.removedGroups());
    Set<GroupId> namedGroups = new TreeSet<>();
    int idLimit = Math.max(minIdLimit, listedGroups.idLimit());
    for (Map.Entry<GroupId, SlotOwnership> log : logs) {
      SlotOwnership ownership = log.getValue();
      namedGroups.add(log.getKey());
      // Before the first ballot, only a release names an added group.
      ownership.assignments().stream()
          .map(SlotAssignment::recipient)
          .filter(Objects::nonNull)
          .forEach(namedGroups::add);
    }
    for (GroupId group : namedGroups) {
      idLimit = Math.max(idLimit, group.value() + 1);
    }
    ClusterLayout named = createLayout(configured, idLimit, removedGroups);
    int removedIdLimit =
        removedGroups.stream().mapToInt(group -> group.value() + 1).max().orElse(0);
    ClusterLayout extended =
        createLayout(configured, Math.max(idLimit, removedIdLimit), removedGroups);
    // A group that was cancelled before its creation shows nothing about those with lower ids.
    return extended.getGroups().equals(named.getGroups()) ? extended : named;
  }

  private static ClusterLayout createLayout(
      ClusterLayout configured, int minIdLimit, Set<GroupId> removedGroups) {
    List<Integer> additionSizes = new ArrayList<>();
    Iterator<Integer> configuredSizes = configured.changes().additionSizes().iterator();
    int count = configured.initialGroupCount();
    while (count < minIdLimit) {
      additionSizes.add(configuredSizes.hasNext() ? configuredSizes.next() : minIdLimit - count);
      count += additionSizes.getLast();
    }
    return configured.withChanges(
        new GroupChanges(additionSizes, new TreeSet<>(removedGroups).headSet(new GroupId(count))));
  }
}
