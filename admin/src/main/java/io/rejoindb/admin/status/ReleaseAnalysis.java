package io.rejoindb.admin.status;

import io.rejoindb.admin.protocol.ProcessStatus;
import io.rejoindb.admin.protocol.SlotsReport;
import io.rejoindb.config.SlotAssignment;
import io.rejoindb.config.SlotCoverage;
import io.rejoindb.config.SlotMove;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Compares the slots that each group has released with those of the other groups, and finds the
 * disputed slots and the retired groups.
 */
final class ReleaseAnalysis {
  private static final String REPEAT_ADVICE =
      "Run status for all groups once each has a leader and their moves have ended.";

  private ReleaseAnalysis() {}

  static List<Problem> listProblems(List<GroupView> views, int clusterGroupCount) {
    Map<GroupId, SlotOwnership> ownershipByGroup = new TreeMap<>();
    views.forEach(view ->
        view.findCurrentOwnership()
            .ifPresent(ownership -> ownershipByGroup.put(view.group(), ownership)));
    List<Problem> problems = new ArrayList<>();
    boolean isComplete = ownershipByGroup.size() >= clusterGroupCount;
    views.forEach(view ->
        view.findCurrentOwnership().stream()
            .flatMap(ownership -> ownership.moves().stream())
            .filter(move -> move.step() == SlotMove.Step.RELEASED)
            .forEach(move -> checkRelease(view, move, ownershipByGroup, isComplete, problems)));
    views.forEach(view -> checkDisputes(view, views, ownershipByGroup, isComplete, problems));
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
      GroupView view,
      SlotMove move,
      Map<GroupId, SlotOwnership> ownershipByGroup,
      boolean isComplete,
      List<Problem> problems) {
    GroupId source = view.group();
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
              "It keeps rows of slots %s, which their owner may never have received. %s"
                  .formatted(retained, adviseDeletion(view, ownershipByGroup, isComplete))));
    }
  }

  /**
   * A resolution without {@code --slots} also applies to every slot that has a second owner, which
   * only a complete {@code ownershipByGroup} excludes.
   */
  private static String adviseDeletion(
      GroupView view, Map<GroupId, SlotOwnership> ownershipByGroup, boolean isComplete) {
    SlotSet contested =
        view.getOwnership()
            .getOwnedSlots()
            .intersect(getSlotsOfOtherGroups(view.group(), ownershipByGroup))
            .union(view.getDisputedSlots());
    if (!contested.isEmpty()) {
      return "A resolution would also apply to its copy of slots %s, so end the dispute about those first."
          .formatted(contested);
    }
    return isComplete
        ? "claim-slots --group %s --resolve-disputes deletes them.".formatted(view.group())
        : REPEAT_ADVICE;
  }

  private static SlotSet getSlotsOfOtherGroups(
      GroupId group, Map<GroupId, SlotOwnership> ownershipByGroup) {
    return ownershipByGroup.entrySet().stream()
        .filter(entry -> !entry.getKey().equals(group))
        .map(entry -> entry.getValue().getOwnedSlots())
        .reduce(SlotSet.EMPTY, SlotSet::union);
  }

  /** Also removes the advice to delete retained rows that may be the newest of a disputed slot. */
  private static void checkDisputes(
      GroupView view,
      List<GroupView> views,
      Map<GroupId, SlotOwnership> ownershipByGroup,
      boolean isComplete,
      List<Problem> problems) {
    SlotSet disputed = view.getDisputedSlots();
    if (disputed.isEmpty()) {
      return;
    }
    SlotSet ownedElsewhere = getSlotsOfOtherGroups(view.group(), ownershipByGroup);
    SlotSet claimable = SlotSet.EMPTY;
    List<String> claimCommands = new ArrayList<>();
    for (Map.Entry<GroupId, SlotOwnership> entry : ownershipByGroup.entrySet()) {
      GroupId other = entry.getKey();
      if (other.equals(view.group())) {
        continue;
      }
      SlotSet released = getReleasedSlots(entry.getValue()).intersect(disputed);
      if (!released.isEmpty()) {
        problems.removeIf(problem ->
            problem.kind() == Problem.Kind.RETAINED_ROWS && problem.groups().contains(other));
        claimable = claimable.union(released);
        claimCommands.add("claim-slots --group %s --orphaned-slots %s".formatted(other, released));
      }
    }
    // A resolution without --slots applies to these slots too.
    SlotOwnership own = view.getOwnership();
    SlotSet duplicated = own.getOwnedSlots().union(getReleasedSlots(own)).intersect(ownedElsewhere);
    SlotSet served = own.getConfirmedSlots().intersect(ownedElsewhere).subtract(disputed);
    SlotSet superseded = findSupersededSlots(view, views);
    String advice;
    if (!served.isEmpty()) {
      advice = "It serves slots %s, which another group owns too.".formatted(served);
      if (!ownedElsewhere.containsAll(disputed)) {
        advice += " End the dispute about those first.";
      } else if (!superseded.isEmpty()) {
        advice +=
            " To delete only its copy of the slots that another group has claimed and serves, run claim-slots --group %s --resolve-disputes --slots %s."
                .formatted(view.group(), superseded);
      }
    } else if (!duplicated.isEmpty()) {
      advice =
          "It has a copy of slots %s, which another group owns. Run claim-slots --resolve-disputes for each group whose copy is to be deleted."
              .formatted(duplicated);
    } else if (claimable.containsAll(disputed)) {
      advice =
          "To serve those rows and delete this group's, run claim-slots --group %s --resolve-disputes, and then %s."
              .formatted(view.group(), String.join(" and ", claimCommands));
    } else if (isComplete
        && claimable.union(findReleasesWithoutRows(ownershipByGroup)).containsAll(disputed)) {
      claimCommands.addFirst("claim-slots --group %s --resolve-disputes".formatted(view.group()));
      advice =
          "No group has the newer rows of slots %s any more. To serve this group's older rows of them, run %s."
              .formatted(disputed.subtract(claimable), String.join(", and then ", claimCommands));
    } else {
      advice = REPEAT_ADVICE;
    }
    SlotSet unordered = disputed.intersect(ownedElsewhere).subtract(superseded);
    if (!unordered.isEmpty()) {
      advice +=
          " Either copy of slots %s may be the newest, so you have to choose which group keeps them: see docs/slot-moves.md#two-owners."
              .formatted(unordered);
    }
    problems.add(
        createProblem(
            Problem.Kind.DISPUTED_SLOTS,
            view.group(),
            "It refuses slots %s, because another group may have newer rows. %s"
                .formatted(disputed, advice)));
  }

  /**
   * Returns the disputed slots of {@code view} that another group serves after claiming them from
   * it. Serving alone is no proof, because that group may not have detected the dispute yet.
   */
  private static SlotSet findSupersededSlots(GroupView view, List<GroupView> views) {
    SlotOwnership own = view.getOwnership();
    SlotSet disputed = view.getDisputedSlots();
    BitSet superseded = new BitSet();
    for (GroupView otherView : views) {
      SlotOwnership other = otherView.findCurrentOwnership().orElse(null);
      if (other != null) {
        SlotSet served = other.getConfirmedSlots().subtract(otherView.getDisputedSlots());
        served.intersect(disputed).toBits().stream()
            .filter(slot ->
                SlotAssignment.isSupersededByAdoption(own.getEpoch(slot), other.getEpoch(slot)))
            .forEach(superseded::set);
      }
    }
    return SlotSet.ofBits(superseded);
  }

  /** Returns the slots that a later release disputes, and of which no move has rows. */
  private static SlotSet findReleasesWithoutRows(Map<GroupId, SlotOwnership> ownershipByGroup) {
    return ownershipByGroup.values().stream()
        .flatMap(ownership -> ownership.moves().stream())
        .map(SlotMove::slots)
        .reduce(SlotCoverage.compute(ownershipByGroup).disputed(), SlotSet::subtract);
  }

  private static SlotSet getReleasedSlots(SlotOwnership ownership) {
    return ownership.moves().stream()
        .filter(move -> move.step() == SlotMove.Step.RELEASED)
        .map(SlotMove::slots)
        .reduce(SlotSet.EMPTY, SlotSet::union);
  }

  private static Problem createProblem(Problem.Kind kind, GroupId group, String reason) {
    return new Problem(kind, "group " + group, reason, null, List.of(), List.of(group));
  }
}
