package io.rejoindb.admin.status;

import io.rejoindb.admin.protocol.ProcessStatus;
import io.rejoindb.admin.protocol.SlotsReport;
import io.rejoindb.config.SlotAssignment;
import io.rejoindb.config.SlotMove;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Compares the slots that each group has released with those of the other groups, and finds the
 * retired groups.
 */
final class ReleaseAnalysis {
  private ReleaseAnalysis() {}

  static List<Problem> listProblems(List<GroupView> views) {
    Map<GroupId, SlotOwnership> ownershipByGroup = new TreeMap<>();
    views.forEach(view ->
        view.findCurrentOwnership()
            .ifPresent(ownership -> ownershipByGroup.put(view.group(), ownership)));
    List<Problem> problems = new ArrayList<>();
    ownershipByGroup.forEach((source, ownership) ->
        ownership.moves().stream()
            .filter(move -> move.step() == SlotMove.Step.RELEASED)
            .forEach(move -> checkRelease(source, move, ownershipByGroup, problems)));
    views.stream()
        .filter(ReleaseAnalysis::isRetired)
        .forEach(view ->
            problems.add(
                createProblem(
                    Problem.Kind.UNFINISHED_REMOVAL,
                    view.group(),
                    "It refuses all slots since a remove-group, but group-changes still lists it. Update that file, or run remove-group again.")));
    return problems;
  }

  private static boolean isRetired(GroupView view) {
    return view.findLeader()
        .map(leader -> leader.observation().status())
        .map(ProcessStatus::slots)
        .map(SlotsReport::isRetired)
        .orElse(false);
  }

  private static void checkRelease(
      GroupId source,
      SlotMove move,
      Map<GroupId, SlotOwnership> ownershipByGroup,
      List<Problem> problems) {
    SlotSet unacquired = move.slots();
    SlotSet retained = SlotSet.EMPTY;
    for (SlotOwnership owner : ownershipByGroup.values()) {
      SlotSet owned = owner.getConfirmedSlots().intersect(move.slots());
      SlotSet continued =
          owner.selectSlots(
              assignment -> SlotAssignment.continuesRows(assignment.epoch(), move.getRowEpoch()));
      unacquired = unacquired.subtract(owned);
      retained = retained.union(owned.subtract(continued));
    }
    if (!unacquired.isEmpty() && ownershipByGroup.containsKey(move.peer())) {
      problems.add(
          createProblem(
              Problem.Kind.UNACQUIRED_SLOTS,
              source,
              "It has released slots %s, and group %s has not acquired them. If that lasts, check the network between the two groups, and run verify."
                  .formatted(unacquired, move.peer())));
    }
    if (!retained.isEmpty()) {
      problems.add(
          createProblem(
              Problem.Kind.RETAINED_ROWS,
              source,
              "It keeps rows of slots %s, which their owner may never have received. claim-slots --group %s --resolve-disputes deletes them."
                  .formatted(retained, source)));
    }
  }

  private static Problem createProblem(Problem.Kind kind, GroupId group, String reason) {
    return new Problem(kind, "group " + group, reason, null, List.of(), List.of(group));
  }
}
