package io.rejoindb.admin.status;

import io.rejoindb.config.SlotMove;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.consensus.model.GroupId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Finds the groups whose slots wait for a ballot or for another group. */
final class OwnershipAnalysis {
  private OwnershipAnalysis() {}

  static List<Problem> listProblems(List<GroupView> views) {
    Map<GroupId, SlotOwnership> ownershipByGroup = new TreeMap<>();
    views.forEach(view ->
        view.findCurrentOwnership()
            .ifPresent(ownership -> ownershipByGroup.put(view.group(), ownership)));
    List<Problem> problems = new ArrayList<>();
    List<GroupId> lockedGroups =
        ownershipByGroup.entrySet().stream()
            .filter(entry -> entry.getValue().ballotState().isLocked())
            .map(Map.Entry::getKey)
            .toList();
    if (!lockedGroups.isEmpty()) {
      problems.add(
          createProblem(
              Problem.Kind.UNFINISHED_BALLOT,
              lockedGroups,
              "A ballot has locked it, so it moves no slots, and those in transit are unavailable. Unless that command is still running, run assign-slots."));
    }
    ownershipByGroup.forEach((group, own) -> {
      if (!own.needsConfirmation()
          && own.ballotState().hasAssignment()
          && !own.ballotState().groups().contains(group)) {
        problems.add(
            createProblem(
                Problem.Kind.UNFINISHED_REMOVAL,
                List.of(group),
                "It gets no slots since a remove-group, but group-changes still lists it. Update that file, or run remove-group again."));
      }
      own.moves().stream()
          .filter(move -> move.step() == SlotMove.Step.RELEASED)
          .forEach(move ->
              checkRelease(group, move, ownershipByGroup.get(move.peer()))
                  .ifPresent(problems::add));
    });
    return problems;
  }

  private static Optional<Problem> checkRelease(
      GroupId source, SlotMove move, @Nullable SlotOwnership target) {
    if (!move.isYielded()
        && (target == null || target.getHighestEpoch(move.slots()).equals(move.epoch()))) {
      return Optional.empty();
    }
    return Optional.of(
        createProblem(
            Problem.Kind.UNACQUIRED_SLOTS,
            List.of(source),
            "It has released slots %s, and group %s has not acquired them. If that lasts and no sync waits for observers, check the network between the two groups, and run assign-slots."
                .formatted(move.slots(), move.peer())));
  }

  private static Problem createProblem(Problem.Kind kind, List<GroupId> groups, String reason) {
    return new Problem(
        kind, "group " + StatusText.formatNames(groups), reason, null, List.of(), groups);
  }
}
