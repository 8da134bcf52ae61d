package io.rejoindb.testbed.scheduler;

import io.rejoindb.consensus.model.MemberName;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;

/**
 * One step of a plan.
 *
 * @param members the members to act on, in the order of starting
 * @param targetsLeader whether the group's leader at that time replaces the first member
 * @param delay the time from the start of the round
 * @param duration how long the faulty state lasts, such as the downtime or the publication delay
 */
public record Fault(
    FaultKind kind,
    List<MemberName> members,
    boolean targetsLeader,
    Duration delay,
    Duration duration) {

  MemberName getMember() {
    return members.getFirst();
  }

  /** Returns this fault with {@code leader} as its first member. */
  Fault retarget(MemberName leader) {
    MemberName first = getMember();
    List<MemberName> retargeted =
        members.stream()
            .map(name -> name.equals(first) ? leader : name.equals(leader) ? first : name)
            .toList();
    return new Fault(kind, retargeted, true, delay, duration);
  }

  @Override
  public String toString() {
    String names =
        members.stream()
            .map(name -> name + (targetsLeader && name.equals(getMember()) ? " (leader)" : ""))
            .collect(Collectors.joining(", "));
    return kind + " " + names;
  }
}
