package io.rejoindb.config.ballot;

import io.rejoindb.config.GroupList;
import io.rejoindb.config.SlotMove;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.consensus.model.GroupId;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The input of a ballot.
 *
 * @param configuredGroups those of the coordinator's files. They decide only what no confirmed log
 *     does.
 * @param createdIdLimit the ballot adds the configured groups with an id below it to the cluster
 * @param pendingIdLimit that of an addition which the coordinator's files call unfinished, or else
 *     0. Those may be a copy, so its groups take part unless the confirmed logs show that they have
 *     no slots.
 * @param groupsToRemove each is removed if the ballot leaves it without slots
 * @param discardingGroups those that may delete a copy which could be the newest; see {@link
 *     AssignmentPlan#conflicts}
 */
public record BallotGoal(
    GroupList configuredGroups,
    int createdIdLimit,
    int pendingIdLimit,
    List<GroupId> groupsToRemove,
    Set<GroupId> discardingGroups) {
  public BallotGoal {
    groupsToRemove = List.copyOf(groupsToRemove);
    discardingGroups = Set.copyOf(discardingGroups);
  }

  /** Returns the goal of a ballot in exactly the configured {@code groups}. */
  public static BallotGoal ofGroups(GroupList groups) {
    return new BallotGoal(groups, groups.idLimit(), 0, List.of(), Set.of());
  }

  /**
   * Returns the groups that must take part, as far as {@code reports} show. A confirmed group was
   * locked by every ballot since its first, so its list is current. An unconfirmed group's list may
   * be from any time, so it can add groups but remove none.
   */
  public GroupList selectGroups(Map<GroupId, GroupReport> reports) {
    int idLimit = createdIdLimit;
    int decidedIdLimit = 0;
    Set<GroupId> removedGroups = new HashSet<>();
    for (Map.Entry<GroupId, GroupReport> entry : reports.entrySet()) {
      GroupReport report = entry.getValue();
      GroupList logged = report.getBallotState().groups();
      idLimit = Math.max(idLimit, findIdLimit(report.ownership()));
      if (report.isConfirmed() && report.getBallotState().hasAssignment()) {
        removedGroups.addAll(logged.removedGroups());
        // A removed group's list ends at its removal.
        decidedIdLimit =
            Math.max(decidedIdLimit, logged.contains(entry.getKey()) ? logged.idLimit() : 0);
      }
    }
    if (decidedIdLimit == 0) {
      idLimit = Math.max(idLimit, configuredGroups.idLimit());
    }
    // Before the first ballot, only the source of a move has logged its target.
    boolean mayLackRelease =
        reports.isEmpty() || !reports.values().stream().allMatch(GroupReport::isConfirmed);
    if (decidedIdLimit == 0 && mayLackRelease) {
      idLimit = Math.max(idLimit, pendingIdLimit);
    }
    return new GroupList(decidedIdLimit, List.of())
        .appendGroups(new GroupList(idLimit, configuredGroups.removedGroups()))
        .withoutGroups(List.copyOf(removedGroups));
  }

  /** Ids have no gaps, so the highest one that a log names proves that all lower ones exist. */
  public static int findIdLimit(SlotOwnership ownership) {
    return Stream.concat(
            ownership.assignments().stream()
                .flatMap(assignment -> Stream.ofNullable(assignment.recipient())),
            ownership.moves().stream().map(SlotMove::peer))
        .mapToInt(group -> group.value() + 1)
        .reduce(ownership.ballotState().groups().idLimit(), Math::max);
  }
}
