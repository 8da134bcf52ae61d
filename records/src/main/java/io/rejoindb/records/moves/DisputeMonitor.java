package io.rejoindb.records.moves;

import io.rejoindb.config.SlotAssignment;
import io.rejoindb.config.SlotClaim;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.records.keyspace.SlotRows;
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

  /**
   * Two days of 200,000 writes per second. No group is told of a raise, so a later confirmation or
   * claim must exceed it by its own gap, which is at least twice as large.
   */
  private static final long VERSION_GAP = OwnershipConfirmer.MIN_VERSION_GAP / 2;

  final StoredDisputes storedDisputes;
  private final MoveContext context;
  private final Map<GroupId, BitSet> hintedSlotsByGroup = new TreeMap<>();
  private final Map<GroupId, BitSet> reportedSlotsByGroup = new TreeMap<>();
  private final Set<GroupId> polledGroups = new TreeSet<>();

  /** The groups above whose versions this group has continued during the present dispute. */
  private final Set<GroupId> exceededGroups = new TreeSet<>();

  DisputeMonitor(MoveContext context) {
    this.context = context;
    storedDisputes = new StoredDisputes(context, this::updateDisputes);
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
    reportedSlotsByGroup.keySet().retainAll(hintedSlotsByGroup.keySet());
    hintedSlotsByGroup.forEach((group, hinted) -> {
      BitSet reported = reportedSlotsByGroup.computeIfAbsent(group, _ -> new BitSet());
      reported.and(hinted);
      disputed.or(reported);
      if (polledGroups.add(group)) {
        context.writer.scheduleTask(CHECK_INTERVAL_NANOS, () -> pollGroup(group));
      }
    });
    context.writer.setDisputedSlots(
        SlotSet.ofBits(disputed).union(storedDisputes.getSlots().intersect(own.getOwnedSlots())));
    storedDisputes.scheduleSurvey();
  }

  /**
   * Holds at once the slots that a confirmation keeps although {@code reports} contest them.
   * Returns those and the slots with a second owner. An unconfirmed owner counts if it may not
   * yield either.
   */
  SlotSet addReports(KeyspaceWriter keyspace, List<MoveReply.Report> reports) {
    reportedSlotsByGroup.clear();
    storedDisputes.storeSlots(keyspace, reports);
    SlotSet disputed = storedDisputes.getSlots();
    context.writer.setDisputedSlots(disputed);
    for (MoveReply.Report report : reports) {
      SlotOwnership other = report.ownership();
      disputed =
          disputed
              .union(other.getConfirmedSlots())
              .union(other.getUnverifiedSlots().intersect(other.getOwnedSlots()));
    }
    return disputed.intersect(keyspace.getOwnership().getOwnedSlots());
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
    long version = otherVersion + VERSION_GAP;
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
