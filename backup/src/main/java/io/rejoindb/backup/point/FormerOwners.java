package io.rejoindb.backup.point;

import io.rejoindb.backup.archive.ArchiveEnd;
import io.rejoindb.backup.archive.OwnershipEvent;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.SlotEpoch;
import io.rejoindb.config.SlotMove;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.LogIndex;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds, for each slot, the last state of any group's backup and archive that owns it. */
public final class FormerOwners {
  /** {@code group} has the latest rows of {@code slots} at {@code point}. */
  public record Copy(GroupId group, RestorePoint point, SlotSet slots) {}

  /** A group has {@code ownership} up to {@code end}. */
  private record State(GroupId group, ArchiveEnd end, SlotOwnership ownership) {}

  private final RestorePoint backup;
  private final Set<GroupId> damagedGroups;

  private final Map<GroupId, List<State>> statesByGroup = new HashMap<>();

  /**
   * The limit of {@code backup} is ignored. The archives of {@code damagedGroups} count up to their
   * first damage.
   */
  public FormerOwners(RestorePoint backup, Set<GroupId> damagedGroups) {
    this.backup = backup;
    this.damagedGroups = Set.copyOf(damagedGroups);
  }

  /**
   * Returns the slots of which the end of the archive of {@code group} has all rows, unless another
   * group's archive has later ones.
   */
  public SlotSet readLastSlots(GroupId group) throws IOException {
    if (backup.manifest().findGroup(group).isEmpty()) {
      return SlotSet.EMPTY;
    }
    SlotOwnership ownership = readStates(group).getLast().ownership;
    SlotEpoch[] otherEpochs = findOtherOwnersEpochs(group);
    BitSet slots = new BitSet();
    ownership.getOwnedSlots().toBits().stream()
        .filter(slot ->
            otherEpochs[slot] == null || !otherEpochs[slot].isAfter(ownership.getEpoch(slot)))
        .forEach(slots::set);
    for (SlotMove move : ownership.moves()) {
      // Another owner in the move's own epoch is its target, which may have written since.
      if (move.hasCompleteRows()
          && move.slots().toBits().stream()
              .allMatch(
                  slot -> otherEpochs[slot] == null || move.epoch().isAfter(otherEpochs[slot]))) {
        slots.or(move.slots().toBits());
      }
    }
    return SlotSet.ofBits(slots);
  }

  /**
   * Returns the slots of {@code other} that the rebuild of {@code group} need not import. Those
   * that an earlier rebuild has imported have no epoch, so a ballot would prefer the older rows at
   * the end of the archive of {@code group}.
   */
  public SlotSet findPrevailingSlots(SlotOwnership other, GroupId group) throws IOException {
    if (backup.manifest().findGroup(group).isEmpty()) {
      return other.getOwnedSlots();
    }
    SlotOwnership ownership = readStates(group).getLast().ownership;
    SlotSet storedSlots =
        ownership.moves().stream()
            .filter(SlotMove::hasCompleteRows)
            .map(SlotMove::slots)
            .reduce(ownership.getOwnedSlots(), SlotSet::union);
    SlotSet importedSlots =
        other.selectSlots(assignment -> assignment.epoch().equals(SlotEpoch.NONE));
    return other.getOwnedSlots().subtract(importedSlots.intersect(storedSlots));
  }

  /** Returns, by slot, the highest epoch in which a group other than {@code group} owned it. */
  private @Nullable SlotEpoch[] findOtherOwnersEpochs(GroupId group) {
    @Nullable SlotEpoch[] epochs = new SlotEpoch[ClusterLayout.SLOT_COUNT];
    for (GroupId other : backup.manifest().layout().getGroups()) {
      for (State state : other.equals(group) ? List.<State>of() : tryReadStates(other)) {
        state.ownership.getOwnedSlots().toBits().stream()
            .forEach(slot -> {
              SlotEpoch epoch = state.ownership.getEpoch(slot);
              epochs[slot] = epochs[slot] == null ? epoch : epoch.max(epochs[slot]);
            });
      }
    }
    return epochs;
  }

  /** Returns no state if the files are unreadable, which must not refuse an unrelated rebuild. */
  private List<State> tryReadStates(GroupId group) {
    try {
      return readStates(group);
    } catch (IOException | RuntimeException _) {
      return List.of();
    }
  }

  /** Returns one copy of each of {@code slots} that any state owns. */
  public List<Copy> findCopies(SlotSet slots) throws IOException {
    if (slots.isEmpty()) {
      return List.of();
    }
    List<State> states = new ArrayList<>();
    for (GroupId group : backup.manifest().layout().getGroups()) {
      states.addAll(readStates(group));
    }
    Map<Integer, SlotEpoch> epochBySlot = new HashMap<>();
    for (State state : states) {
      state.ownership.getOwnedSlots().intersect(slots).toBits().stream()
          .forEach(slot -> epochBySlot.merge(slot, state.ownership.getEpoch(slot), SlotEpoch::max));
    }
    List<Copy> copies = new ArrayList<>();
    for (State state : states.reversed()) {
      BitSet latestSlots = new BitSet();
      state.ownership.getOwnedSlots().intersect(slots).toBits().stream()
          .filter(slot -> epochBySlot.remove(slot, state.ownership.getEpoch(slot)))
          .forEach(latestSlots::set);
      if (!latestSlots.isEmpty()) {
        copies.add(
            new Copy(state.group, selectEnd(state.group, state.end), SlotSet.ofBits(latestSlots)));
      }
    }
    return copies;
  }

  /** Returns at least one state, oldest first. */
  private List<State> readStates(GroupId group) throws IOException {
    List<State> states = statesByGroup.get(group);
    if (states != null) {
      return states;
    }
    ArchiveEnd end =
        damagedGroups.contains(group)
            ? LatestCut.findIntactEnd(backup, group)
            : LatestCut.findEnd(backup, group);
    states = new ArrayList<>();
    SlotOwnership ownership = backup.manifest().getOwnership(backup.getBackup(group));
    for (OwnershipEvent event : selectEnd(group, end).recoverOwnershipEvents(group)) {
      LogIndex previousIndex = new LogIndex(event.index().value() - 1);
      states.add(new State(group, new ArchiveEnd(previousIndex, event.timeMillis()), ownership));
      ownership = event.ownership();
    }
    states.add(new State(group, end, ownership));
    statesByGroup.put(group, states);
    return states;
  }

  private RestorePoint selectEnd(GroupId group, ArchiveEnd end) {
    return backup.withLimit(new ReplayLimit.Ends(Map.of(group, end)));
  }
}
