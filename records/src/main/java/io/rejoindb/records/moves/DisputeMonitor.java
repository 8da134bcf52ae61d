package io.rejoindb.records.moves;

import io.rejoindb.config.SlotAssignment;
import io.rejoindb.config.SlotClaim;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.records.keyspace.SlotRows;
import io.rejoindb.records.keyspace.VersionEpochs;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;

/**
 * Stops serving the slots that another group owns too, as when a group that was declared lost
 * returns. It changes no ownership, because gossip can be outdated, so both groups keep their rows.
 *
 * <p>A hint with a higher epoch suffices. Any other hint is normal for a moment after a move, and
 * counts only once its group has confirmed it in a report.
 */
final class DisputeMonitor {
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final MoveContext context;
  private final Map<GroupId, BitSet> hintedSlotsByGroup = new TreeMap<>();
  private final Map<GroupId, BitSet> reportedSlotsByGroup = new TreeMap<>();

  /** The disputes that last without a hint, since a group publishes none until it is confirmed. */
  private final Map<GroupId, BitSet> unhintedSlotsByGroup = new TreeMap<>();

  private final Set<GroupId> polledGroups = new TreeSet<>();

  /** The groups above whose versions this group has continued during the present dispute. */
  private final Set<GroupId> exceededGroups = new TreeSet<>();

  DisputeMonitor(MoveContext context) {
    this.context = context;
  }

  /** Returns whether another group owns slots after a forced recovery, a restore or a claim. */
  static boolean mayHaveDisputes(MovePort port, GroupId group) {
    return port.listOwnerHints().stream()
        .anyMatch(hint ->
            !hint.owner().equals(group) && hint.epoch() >= OwnershipConfirmer.EPOCH_INCREMENT);
  }

  /** Must be called after each change of the committed ownership or of the hints. */
  void updateDisputes() {
    SlotOwnership own = context.getCommittedOwnership();
    BitSet disputed = new BitSet();
    hintedSlotsByGroup.clear();
    if (own.needsConfirmation()) {
      return;
    }
    for (SlotClaim hint : context.listOwnerHints()) {
      for (int slot = hint.slots().first(); slot <= hint.slots().last(); slot++) {
        if (!own.ownsSlot(slot)
            || SlotAssignment.isSupersededByAdoption(hint.epoch(), own.getEpoch(slot))) {
          continue;
        }
        hintedSlotsByGroup.computeIfAbsent(hint.owner(), _ -> new BitSet()).set(slot);
        // The last view of a removed group stays in gossip for as long as any process runs.
        if (hint.epoch() > own.getEpoch(slot) && !context.port.isRemoved(hint.owner())) {
          disputed.set(slot);
        }
      }
    }
    unhintedSlotsByGroup.forEach((group, unhinted) -> {
      unhinted.and(reportedSlotsByGroup.getOrDefault(group, new BitSet()));
      unhinted.and(own.getOwnedSlots().toBits());
      if (!unhinted.isEmpty()) {
        hintedSlotsByGroup.computeIfAbsent(group, _ -> new BitSet()).or(unhinted);
      }
    });
    reportedSlotsByGroup.keySet().retainAll(hintedSlotsByGroup.keySet());
    hintedSlotsByGroup.forEach((group, hinted) -> {
      BitSet reported = reportedSlotsByGroup.computeIfAbsent(group, _ -> new BitSet());
      reported.and(hinted);
      disputed.or(reported);
      if (polledGroups.add(group)) {
        context.writer.scheduleTask(CHECK_INTERVAL_NANOS, () -> pollGroup(group));
      }
    });
    context.writer.setDisputedSlots(SlotSet.ofBits(disputed));
  }

  /**
   * Holds at once the slots that a confirmation has kept although {@code reports} own them, and
   * returns them. An unconfirmed owner counts if it may not yield either.
   */
  SlotSet addReports(SlotSet keptSlots, List<MoveReply.Report> reports) {
    reportedSlotsByGroup.clear();
    SlotSet disputed = SlotSet.EMPTY;
    for (MoveReply.Report report : reports) {
      SlotOwnership other = report.ownership();
      SlotSet shared =
          other
              .getConfirmedSlots()
              .union(other.getUnverifiedSlots().intersect(other.getOwnedSlots()))
              .intersect(keptSlots);
      reportedSlotsByGroup.put(report.group(), shared.toBits());
      unhintedSlotsByGroup.put(
          report.group(), shared.intersect(other.getUnverifiedSlots()).toBits());
      disputed = disputed.union(shared);
    }
    context.writer.setDisputedSlots(disputed);
    return disputed;
  }

  /** Discards the last reports of {@code lostGroups}. One that returns reports again. */
  void removeReports(List<GroupId> lostGroups) {
    lostGroups.forEach(reportedSlotsByGroup::remove);
    updateDisputes();
  }

  private void pollGroup(GroupId group) {
    if (!hintedSlotsByGroup.containsKey(group)) {
      polledGroups.remove(group);
      exceededGroups.remove(group);
      return;
    }
    SlotOwnership initial = context.getCommittedOwnership();
    context.sendRequest(
        group,
        context.createSurvey(),
        reply -> {
          if (reply instanceof MoveReply.Report report) {
            BitSet duplicated =
                findDuplicatedSlots(initial, context.getCommittedOwnership(), report.ownership());
            reportedSlotsByGroup.put(group, duplicated);
            if (!duplicated.isEmpty() && exceededGroups.add(group)) {
              raiseVersions(report.lastVersion());
            }
          }
          polledGroups.remove(group);
          updateDisputes();
        });
  }

  /**
   * This group serves the slots again if a forced recovery loses the other owner's claim. The gap
   * above {@code otherVersion} covers that owner's writes until then.
   */
  private void raiseVersions(long otherVersion) {
    long version = VersionEpochs.computeAdoptionVersion(otherVersion, context.port.drawMoveId());
    context
        .writer
        .openQueue()
        .addTask(keyspace -> {
          SlotRows.raiseLastVersion(keyspace, version);
          context.runAfterCommit(() -> {});
        });
  }

  /** A slot that has had one epoch here since {@code initial} cannot have moved meanwhile. */
  static BitSet findDuplicatedSlots(SlotOwnership initial, SlotOwnership own, SlotOwnership other) {
    BitSet duplicated = new BitSet();
    initial.getOwnedSlots().intersect(other.getOwnedSlots()).toBits().stream()
        .filter(
            slot -> !other.needsConfirmation() || !SlotAssignment.isVerified(other.getEpoch(slot)))
        .filter(slot -> own.getEpoch(slot) == initial.getEpoch(slot))
        .forEach(duplicated::set);
    return duplicated;
  }
}
