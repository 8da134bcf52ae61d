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
import java.util.Set;

/**
 * Whether a group keeps its quorum without a member. The {@code safe-to-stop} command, its HTTP
 * probe and {@code rolling-restart} all take the answer from the leader's status, through here.
 */
public record StopSafety(boolean safe, String reason) {
  public static StopSafety ofUnavailableGroup(GroupId group) {
    return new StopSafety(false, "group " + group + " has no serving leader");
  }

  /** Evaluates stopping all of {@code names} at once. */
  public static StopSafety evaluate(GroupId group, ReplicaStatus leader, Set<MemberName> names) {
    if (!leader.serving()) {
      return ofUnavailableGroup(group);
    }
    int spareCount = countSpareVoters(leader, names);
    return spareCount >= 0
        ? new StopSafety(
            true, "group " + group + " keeps its quorum, with " + spareCount + " to spare")
        : new StopSafety(
            false, "group " + group + " would be " + -spareCount + " short of its quorum");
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
