package io.rejoindb.config.ballot;

import static java.util.Objects.requireNonNull;

import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.SlotAssignment;
import io.rejoindb.config.SlotEpoch;
import io.rejoindb.config.SlotMove;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the owner of each slot from the reports of all groups, which one ballot has locked. A
 * confirmed owner keeps its slot. Any other slot goes to the group with its newest complete copy,
 * or else starts empty.
 */
public final class AssignmentFunction {
  /** The kinds of a complete copy. In one epoch, a later kind has the same or newer rows. */
  private enum Kind {
    /** An import that the source is not known to have released. */
    READY,
    RELEASED,
    /** An import that both groups, confirmed, have taken to its last step. */
    IN_TRANSIT,
    OWNED
  }

  /** The rows of a slot in {@code group}, which belong to {@code move} unless they are owned. */
  private record Copy(GroupId group, Kind kind, SlotEpoch epoch, @Nullable SlotMove move) {}

  /** The latest release of a slot that any log records. */
  private record Release(GroupId recipient, SlotEpoch epoch) {}

  private final SortedMap<GroupId, GroupReport> reports;
  private final Set<GroupId> discardingGroups;
  private final Map<Integer, List<Copy>> copiesBySlot = new HashMap<>();
  private final Map<Integer, Release> releasesBySlot = new HashMap<>();

  private AssignmentFunction(Map<GroupId, GroupReport> reports, Set<GroupId> discardingGroups) {
    this.reports = new TreeMap<>(reports);
    this.discardingGroups = discardingGroups;
    this.reports.forEach(this::addCopies);
  }

  /** See {@link BallotGoal#discardingGroups}. */
  public static AssignmentPlan computePlan(
      Map<GroupId, GroupReport> reports, Set<GroupId> discardingGroups) {
    return new AssignmentFunction(reports, discardingGroups).createPlan();
  }

  private AssignmentPlan createPlan() {
    Comparator<Copy> order =
        Comparator.comparing((Copy copy) -> !discardingGroups.contains(copy.group))
            .thenComparing(this::isServed)
            .thenComparing(Copy::epoch)
            .thenComparing(Copy::kind)
            .thenComparing(Copy::group);
    Map<GroupId, BitSet> slotsByGroup = new HashMap<>();
    Map<GroupId, BitSet> conflicts = new HashMap<>();
    Set<UUID> completedMoves = new HashSet<>();
    BitSet emptySlots = new BitSet();
    GroupId defaultOwner =
        reports.keySet().stream()
            .filter(this::isUnconfirmed)
            .findFirst()
            .orElse(reports.firstKey());
    for (int slot = 0; slot < ClusterLayout.SLOT_COUNT; slot++) {
      List<Copy> copies = copiesBySlot.getOrDefault(slot, List.of());
      if (copies.isEmpty()) {
        Release release = releasesBySlot.get(slot);
        addSlot(
            slotsByGroup,
            release != null && isUnconfirmed(release.recipient) ? release.recipient : defaultOwner,
            slot);
        emptySlots.set(slot);
        continue;
      }
      Copy chosen = Collections.max(copies, order);
      addSlot(slotsByGroup, chosen.group, slot);
      if (chosen.kind == Kind.IN_TRANSIT) {
        completedMoves.add(requireNonNull(chosen.move).id());
      }
      for (Copy copy : copies) {
        if (!copy.equals(chosen)
            && !discardingGroups.contains(copy.group)
            && mayHaveOwnWrites(copy, chosen, slot)) {
          addSlot(conflicts, copy.group, slot);
        }
      }
    }
    return new AssignmentPlan(
        toSlotSets(slotsByGroup),
        completedMoves,
        SlotSet.ofBits(emptySlots),
        toSlotSets(conflicts));
  }

  private void addCopies(GroupId group, GroupReport report) {
    for (SlotAssignment assignment : report.ownership().assignments()) {
      GroupId recipient = assignment.recipient();
      for (int slot = assignment.slots().first(); slot <= assignment.slots().last(); slot++) {
        if (recipient == null) {
          addCopy(slot, new Copy(group, Kind.OWNED, assignment.epoch(), null));
        } else {
          releasesBySlot.merge(
              slot,
              new Release(recipient, assignment.epoch()),
              (first, second) -> second.epoch.isAfter(first.epoch) ? second : first);
        }
      }
    }
    for (SlotMove move : report.ownership().moves()) {
      if (move.hasCompleteRows()) {
        Copy copy = new Copy(group, classifyMove(group, move), move.getRowEpoch(), move);
        move.slots().subtract(findSlotsNewerAtSource(move)).toBits().stream()
            .forEach(slot -> addCopy(slot, copy));
      }
    }
  }

  private Kind classifyMove(GroupId group, SlotMove move) {
    if (!move.isImport()) {
      return Kind.RELEASED;
    }
    GroupReport source = reports.get(move.peer());
    return source != null
            && source.isConfirmed()
            && !isUnconfirmed(group)
            && source
                .ownership()
                .selectSlots(release ->
                    group.equals(release.recipient()) && release.epoch().equals(move.epoch()))
                .containsAll(move.slots())
        ? Kind.IN_TRANSIT
        : Kind.READY;
  }

  /**
   * A source that still owns the slots, in a log that has the freeze, may have served them since.
   */
  private SlotSet findSlotsNewerAtSource(SlotMove move) {
    GroupReport source = reports.get(move.peer());
    if (!move.isImport() || source == null) {
      return SlotSet.EMPTY;
    }
    SlotMove export = source.ownership().findMove(move.id());
    boolean hasFreeze =
        export != null
            ? export.freezeNumber() >= move.freezeNumber()
            : source.ownership().hasAborted(move.id())
                || source.getBallotState().assignedNumber() > move.epoch().ballotNumber();
    return hasFreeze ? source.ownership().getOwnedSlots() : SlotSet.EMPTY;
  }

  /**
   * Returns whether deleting {@code copy} in favor of {@code chosen} needs the operator's consent.
   */
  private boolean mayHaveOwnWrites(Copy copy, Copy chosen, int slot) {
    GroupReport report = getReport(copy.group);
    if (copy.move == null) {
      return isServed(copy) || report.disputedSlots().contains(slot);
    }
    // Only a build before format 6 can have started a move before the group's first ballot.
    boolean isContinued =
        !copy.move.isYielded()
            && chosen.group.equals(copy.move.peer())
            && chosen.epoch.equals(copy.epoch);
    return copy.kind == Kind.RELEASED
        && !report.getBallotState().hasAssignment()
        && !isContinued
        && (report.isConfirmed() || copy.move.isYielded());
  }

  private boolean isServed(Copy copy) {
    return copy.kind == Kind.OWNED && !isUnconfirmed(copy.group);
  }

  private boolean isUnconfirmed(GroupId group) {
    return reports.containsKey(group) && !getReport(group).isConfirmed();
  }

  private GroupReport getReport(GroupId group) {
    return requireNonNull(reports.get(group));
  }

  private void addCopy(int slot, Copy copy) {
    copiesBySlot.computeIfAbsent(slot, _ -> new ArrayList<>(1)).add(copy);
  }

  private static void addSlot(Map<GroupId, BitSet> slotsByGroup, GroupId group, int slot) {
    slotsByGroup.computeIfAbsent(group, _ -> new BitSet()).set(slot);
  }

  private static SortedMap<GroupId, SlotSet> toSlotSets(Map<GroupId, BitSet> bitsByGroup) {
    SortedMap<GroupId, SlotSet> slotsByGroup = new TreeMap<>();
    bitsByGroup.forEach((group, bits) -> slotsByGroup.put(group, SlotSet.ofBits(bits)));
    return slotsByGroup;
  }
}
