package io.rejoindb.admin.status;

import static java.util.Objects.requireNonNull;

import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Quorum;
import io.rejoindb.consensus.model.Report;
import io.rejoindb.consensus.model.Role;
import io.rejoindb.consensus.status.FollowerStatus;
import io.rejoindb.consensus.status.ReplicaStatus;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Whether a group keeps its quorum and a spare voter without a member. The {@code safe-to-stop}
 * command, its HTTP probe and {@code rolling-restart} all take the answer from the leader's status,
 * through here.
 */
public record StopSafety(boolean safe, String reason) {
  public static StopSafety ofUnavailableGroup(GroupId group) {
    return new StopSafety(false, "group " + group + " has no serving leader");
  }

  /**
   * Evaluates stopping all of {@code names} at once.
   *
   * @param fullDiskNames the members that have or may have a full disk, which {@code leader} counts
   *     as responsive until their storage timeout
   */
  public static StopSafety evaluate(
      GroupId group, ReplicaStatus leader, List<MemberName> fullDiskNames, Set<MemberName> names) {
    if (!leader.serving()) {
      return ofUnavailableGroup(group);
    }
    Set<MemberName> excluded = new HashSet<>(fullDiskNames);
    int presentCount = countSpareVoters(leader, excluded);
    excluded.addAll(names);
    int remainingCount = countSpareVoters(leader, excluded);
    // A group of three never has two spare voters, so it may use its only one.
    int dataMajority = Quorum.getDataMajority(requireNonNull(leader.membership()).membership());
    int reserveCount = Math.min(1, dataMajority - 2);
    if (remainingCount < 0) {
      return new StopSafety(false, "group " + group + " would lose its quorum");
    }
    if (remainingCount < reserveCount && remainingCount < presentCount) {
      return new StopSafety(false, "group " + group + " would lose its last spare voter");
    }
    return new StopSafety(
        true, "group " + group + " keeps " + StatusText.formatCount(remainingCount, "spare voter"));
  }

  /** Returns the first unsafe result of {@code views} for stopping all of {@code names}, if any. */
  public static StopSafety evaluateGroups(List<GroupView> views, Set<MemberName> names) {
    List<StopSafety> results =
        views.stream()
            .map(view ->
                view.findLeader()
                    .map(leader ->
                        evaluate(view.group(), leader.core(), view.listPossiblyFullDisks(), names))
                    .orElseGet(() -> ofUnavailableGroup(view.group())))
            .toList();
    return results.stream()
        .filter(result -> !result.safe())
        .findFirst()
        .orElseGet(() ->
            results.size() == 1
                ? results.getFirst()
                : new StopSafety(
                    true, "each of " + results.size() + " groups keeps enough voters"));
  }

  /** Returns the leader's responsive voters, apart from {@code excluded}, less the quorum size. */
  public static int countSpareVoters(ReplicaStatus leader, Set<MemberName> excluded) {
    Set<MemberName> voters = new HashSet<>();
    for (FollowerStatus follower : leader.followers()) {
      if (follower.role() == Role.VOTER && follower.responsive() && !follower.needsSnapshot()) {
        voters.add(follower.peer().name());
      }
    }
    Report report = leader.report();
    boolean leaderRemains = !report.has(Report.Flag.LEAVING) && !report.has(Report.Flag.STALLED);
    return Quorum.countSpareVoters(
        requireNonNull(leader.membership()).membership(),
        seat ->
            !excluded.contains(seat.name())
                && (seat.isHeldBy(report.generation())
                    ? leaderRemains
                    : voters.contains(seat.name())));
  }
}
