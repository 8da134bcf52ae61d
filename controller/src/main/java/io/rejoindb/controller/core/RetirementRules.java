package io.rejoindb.controller.core;

import static java.util.Objects.requireNonNull;

import io.rejoindb.admin.status.GroupView;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Seat;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Retires the names without a seat: a recovery that lacks a volume waits for every listed name. */
final class RetirementRules {
  private final HookCalls hookCalls;

  /**
   * The assignments of the inventory that preceded this round's statuses. A status from before a
   * machine died cannot show that its process has got no seat in the meantime.
   */
  private Map<MemberName, Inventory.Machine> previousAssignments = Map.of();

  RetirementRules(HookCalls hookCalls) {
    this.hookCalls = hookCalls;
  }

  List<Decision> decide(List<GroupSurvey> groups, Inventory inventory) {
    ClusterLayout layout = groups.getFirst().view().layout();
    Map<GroupId, GroupSurvey> groupsById =
        groups.stream().collect(Collectors.toMap(group -> group.view().group(), group -> group));
    List<Decision> decisions = new ArrayList<>();
    inventory
        .getAssignments()
        .forEach((name, machine) -> {
          GroupSurvey group = layout.findGroup(name).map(groupsById::get).orElse(null);
          if (group == null || group.hasSeat(name) || hookCalls.isRecent(name)) {
            return;
          }
          boolean isCommitted = isMembershipCommitted(group.view());
          if (isReplaced(group, name) && (isCommitted || !group.hasLeader())) {
            decisions.add(hookCalls.retireName(name, null, "a later name has its seat"));
          } else if (isCommitted
              && !machine.state().isRunning()
              && isUnlikelyToGetSeat(group, name, machine)) {
            decisions.add(
                hookCalls.retireName(name, machine.host(), "it has no seat, and " + machine));
          }
        });
    previousAssignments = inventory.getAssignments();
    return decisions;
  }

  /**
   * Returns whether no controller will give {@code name} a seat again. A process on an empty
   * volume, or one that was not asked, may be an operator's replacement, whose index need not
   * follow the controller's rule.
   */
  private static boolean isReplaced(GroupSurvey group, MemberName name) {
    return ClusterLayout.getMemberIndex(name)
            < ClusterLayout.getMemberIndex(getSeatHolder(group, name))
        && group.view().containsName(name)
        && group
            .view()
            .getObservation(name)
            .findCore(group.view().group())
            .filter(core -> core.report().history() == null)
            .isEmpty();
  }

  /** Another controller seats a spare as soon as it boots, if the member in its seat is dead. */
  private boolean isUnlikelyToGetSeat(
      GroupSurvey group, MemberName name, Inventory.Machine machine) {
    return machine.equals(previousAssignments.get(name))
        && (machine.isFenced() || group.isResponding(getSeatHolder(group, name)));
  }

  /** Returns the member in the seat that a controller would give to {@code name}. */
  private static MemberName getSeatHolder(GroupSurvey group, MemberName name) {
    List<Seat> seats = group.listDataSeats();
    return seats.get(ClusterLayout.getMemberIndex(name) % seats.size()).name();
  }

  private static boolean isMembershipCommitted(GroupView view) {
    return view.findConfirmedCommitIndex()
        .filter(commitIndex ->
            commitIndex.isAtLeast(
                requireNonNull(view.findLeader().orElseThrow().core().membership()).index()))
        .isPresent();
  }
}
