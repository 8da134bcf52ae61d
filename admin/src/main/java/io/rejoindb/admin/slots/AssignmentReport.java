package io.rejoindb.admin.slots;

import io.rejoindb.config.GroupList;
import io.rejoindb.config.SlotSet;
import io.rejoindb.config.ballot.BallotCoordinator;
import io.rejoindb.consensus.model.GroupId;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/**
 * What a ballot has done.
 *
 * @param groups those that every log lists now
 * @param changes one for each group that was unconfirmed, or whose slots have changed
 * @param emptySlots those of which no group had a complete copy
 */
public record AssignmentReport(GroupList groups, List<Change> changes, SlotSet emptySlots) {
  /** The slots of {@code group}, and how they differ from those in its log before the ballot. */
  public record Change(GroupId group, SlotSet ownedSlots, SlotSet gainedSlots, SlotSet lostSlots) {}

  static AssignmentReport create(BallotCoordinator.Outcome.Assigned outcome) {
    List<Change> changes = new ArrayList<>();
    outcome
        .reports()
        .forEach((group, report) -> {
          SlotSet previous = report.ownership().getOwnedSlots();
          SlotSet owned = outcome.plan().getSlots(group);
          if (!report.isConfirmed() || !owned.equals(previous)) {
            changes.add(
                new Change(group, owned, owned.subtract(previous), previous.subtract(owned)));
          }
        });
    return new AssignmentReport(outcome.groups(), changes, outcome.plan().emptySlots());
  }

  public String toText() {
    return changes.isEmpty()
        ? "Every group keeps its slots."
        : changes.stream().map(this::describeChange).collect(Collectors.joining("\n"));
  }

  private String describeChange(Change change) {
    return (change.ownedSlots.isEmpty()
            ? "Group %s owns no slots.".formatted(change.group)
            : "Group %s serves slots %s.".formatted(change.group, change.ownedSlots))
        + describeSlots(
            change.gainedSlots.subtract(emptySlots), "have the rows that it kept from a move.")
        + describeSlots(
            change.gainedSlots.intersect(emptySlots), "are EMPTY, because no group has their rows.")
        + describeSlots(change.lostSlots, "belong to other groups, so it deletes its copy.");
  }

  private static String describeSlots(SlotSet slots, String predicate) {
    return slots.isEmpty() ? "" : " Slots %s %s".formatted(slots, predicate);
  }
}
