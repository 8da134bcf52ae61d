package io.rejoindb.config;

import io.rejoindb.consensus.model.GroupId;
import java.util.List;

/**
 * What the ballots have stored in one group's log.
 *
 * @param lock the latest ballot that has locked the group
 * @param assignedNumber that of the latest ballot whose assignment the group has taken, or 0
 * @param groups includes every group that can own slots, unless this group is unconfirmed
 * @param versionFloor the version after which the latest ballot's new owners continue
 */
public record BallotState(
    SlotBallot lock, int assignedNumber, GroupList groups, long versionFloor) {
  /** The state of a new or restored cluster, and of formats before 6. */
  public static final BallotState NONE = new BallotState(SlotBallot.NONE, 0, GroupList.EMPTY, 0);

  public boolean isLocked() {
    return lock.number() > assignedNumber;
  }

  public boolean isLockedBy(SlotBallot ballot) {
    return isLocked() && lock.equals(ballot);
  }

  public boolean hasAssignment() {
    return assignedNumber > 0;
  }

  /** Returns the state after a lock of {@code ballot}, which is this one if that is outdated. */
  public BallotState withLock(SlotBallot ballot, GroupList ballotGroups, long ballotVersionFloor) {
    return ballot.number() > lock.number() || isLockedBy(ballot)
        ? new BallotState(
            ballot,
            assignedNumber,
            groups.appendGroups(ballotGroups),
            Math.max(versionFloor, ballotVersionFloor))
        : this;
  }

  /** Returns a copy whose list continues up to and including {@code group}. */
  public BallotState withGroupsUpTo(GroupId group) {
    GroupList extended = groups.appendGroups(new GroupList(group.value() + 1, List.of()));
    return new BallotState(lock, assignedNumber, extended, versionFloor);
  }

  public BallotState withAssignment(GroupList assignedGroups) {
    return new BallotState(lock, lock.number(), assignedGroups, versionFloor);
  }
}
