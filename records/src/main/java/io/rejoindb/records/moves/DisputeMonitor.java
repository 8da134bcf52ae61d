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
import java.util.stream.Stream;

/**
 * Stops serving the slots that another group owns too, as when a group that was declared lost
 * returns. It changes no ownership, because gossip can be outdated, so both groups keep their rows.
 *
 * <p>A hint with a higher epoch suffices. Any other hint is normal for a moment after a move, and
 * counts only once its group has confirmed it in a report. A release hint outlasts its move, so it
 * counts only with a higher epoch.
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

  private final InheritedDisputes inheritedDisputes;

  /** The slots that a new leader holds until its first request to their other owner has ended. */
  private final Map<GroupId, BitSet> unpolledSlotsByGroup = new TreeMap<>();

  private boolean isFirstUpdate;

  /** The highest version that another owner has announced in its confirmation, or 0. */
  private long announcedVersion;

  DisputeMonitor(MoveContext context) {
    this.context = context;
    inheritedDisputes = new InheritedDisputes(context);
    isFirstUpdate = !context.writer.getKeyspace().startsHistory();
    storedDisputes = new StoredDisputes(context, this::updateDisputes);
  }

  /** Returns whether another group has had slots after a forced recovery, a restore or a claim. */
  static boolean mayHaveDisputes(MovePort port, GroupId group) {
    return Stream.concat(port.listOwnerHints().stream(), port.listReleaseHints().stream())
        .anyMatch(hint ->
            !hint.owner().equals(group) && hint.epoch() >= OwnershipConfirmer.EPOCH_INCREMENT);
  }

  /** Must be called after each change of the committed ownership or of the hints. */
  void updateDisputes() {
    SlotOwnership own = context.getCommittedOwnership();
    boolean isSessionStart = isFirstUpdate;
    isFirstUpdate = false;
    hintedSlotsByGroup.clear();
    if (own.needsConfirmation()) {
      return;
    }
    BitSet outranked = compareHints(own, isSessionStart);
    outranked.or(findLaterReleases(own));
    reportedSlotsByGroup.keySet().retainAll(hintedSlotsByGroup.keySet());
    reportedSlotsByGroup.forEach((group, reported) -> reported.and(hintedSlotsByGroup.get(group)));
    unpolledSlotsByGroup.keySet().retainAll(hintedSlotsByGroup.keySet());
    SlotSet disputed =
        unpolledSlotsByGroup.values().stream()
            .map(SlotSet::ofBits)
            .reduce(SlotSet.ofBits(outranked), SlotSet::union)
            .union(inheritedDisputes.logDisputes(reportedSlotsByGroup))
            .union(storedDisputes.getSlots().intersect(own.getOwnedSlots()));
    if (announcedVersion > 0 && !disputed.containsAll(context.writer.getDisputedSlots())) {
      raiseVersions(announcedVersion);
      announcedVersion = 0;
    }
    context.writer.setDisputedSlots(disputed);
    schedulePolls(unpolledSlotsByGroup.keySet(), 0);
    schedulePolls(
        inheritedDisputes.slotsByGroup.keySet(), isSessionStart ? 0 : CHECK_INTERVAL_NANOS);
    schedulePolls(hintedSlotsByGroup.keySet(), CHECK_INTERVAL_NANOS);
    storedDisputes.scheduleSurvey();
  }

  /**
   * Records the hints that overlap {@code own}, and returns the slots with a higher epoch there.
   */
  private BitSet compareHints(SlotOwnership own, boolean isSessionStart) {
    BitSet disputed = new BitSet();
    for (SlotClaim hint : context.listOwnerHints()) {
      for (int slot = hint.slots().first(); slot <= hint.slots().last(); slot++) {
        if (!own.ownsSlot(slot)
            || SlotAssignment.isSupersededByAdoption(hint.epoch(), own.getEpoch(slot))) {
          continue;
        }
        hintedSlotsByGroup.computeIfAbsent(hint.owner(), _ -> new BitSet()).set(slot);
        // The last view of a removed group stays in gossip for as long as any process runs.
        if (context.port.isRemoved(hint.owner())) {
          continue;
        }
        if (hint.epoch() > own.getEpoch(slot)) {
          disputed.set(slot);
        } else if (isSessionStart && maySkipEachOther(hint.epoch(), own.getEpoch(slot))) {
          unpolledSlotsByGroup.computeIfAbsent(hint.owner(), _ -> new BitSet()).set(slot);
        }
      }
    }
    return disputed;
  }

  /** Returns the slots of {@code own} that another group has released in a higher epoch. */
  private BitSet findLaterReleases(SlotOwnership own) {
    BitSet released = new BitSet();
    for (SlotClaim hint : context.listReleaseHints()) {
      if (!context.port.isRemoved(hint.owner())) {
        released.or(own.findSlotsDisputedByRelease(hint.slots(), hint.epoch()));
      }
    }
    return released;
  }

  /** Two owners that have each been given slots without the other can start the same generation. */
  private static boolean maySkipEachOther(long epoch, long otherEpoch) {
    long generation = SlotAssignment.getGeneration(epoch);
    return generation > 0 && generation == SlotAssignment.getGeneration(otherEpoch);
  }

  private void schedulePolls(Set<GroupId> groups, long delayNanos) {
    for (GroupId group : groups) {
      if (polledGroups.add(group)) {
        context.writer.scheduleTask(delayNanos, () -> pollGroup(group));
      }
    }
  }

  /**
   * Takes the survey of a recovered {@code sender}. If it has lost its claim, the dispute ends
   * without a report, and only its announced version exceeds those of the lost writes.
   */
  void recordConfirmation(MoveReply.Report sender) {
    if (hintedSlotsByGroup.containsKey(sender.group())
        && !context.writer.getDisputedSlots().isEmpty()) {
      announcedVersion = Math.max(announcedVersion, sender.lastVersion());
    }
  }

  /**
   * Holds at once the slots that a confirmation keeps although {@code reports} contest them.
   * Returns those and the slots with a second owner. An unconfirmed owner counts if it may not
   * yield either.
   */
  SlotSet addReports(KeyspaceWriter keyspace, List<MoveReply.Report> reports) {
    reportedSlotsByGroup.clear();
    inheritedDisputes.slotsByGroup.clear();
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
    lostGroups.forEach(inheritedDisputes.slotsByGroup::remove);
    lostGroups.forEach(unpolledSlotsByGroup::remove);
    updateDisputes();
  }

  private void pollGroup(GroupId group) {
    if (!hintedSlotsByGroup.containsKey(group)
        && !inheritedDisputes.slotsByGroup.containsKey(group)) {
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
            inheritedDisputes.slotsByGroup.computeIfPresent(
                group, (_, slots) -> slots.intersect(SlotSet.ofBits(duplicated)));
            if (!duplicated.isEmpty() && exceededGroups.add(group)) {
              raiseVersions(report.lastVersion() + VERSION_GAP);
            }
          }
          unpolledSlotsByGroup.remove(group);
          polledGroups.remove(group);
          updateDisputes();
        });
  }

  /**
   * This group serves the slots again if a forced recovery loses the other owner's claim, so {@code
   * version} must cover that owner's writes until then.
   */
  private void raiseVersions(long version) {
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
