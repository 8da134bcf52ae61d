package io.rejoindb.config;

import io.rejoindb.consensus.model.GroupId;
import java.util.BitSet;
import java.util.Collection;
import java.util.Map;

/**
 * The slots that do not have exactly one owner. A move between the moments of two groups' states
 * can make a slot seem orphaned or duplicated.
 *
 * @param inTransit released by one group, and not yet acquired by the group that imports them
 * @param disputed refused by their only owner; {@link #compute} finds only those that another group
 *     has released later
 */
public record SlotCoverage(
    SlotSet orphaned, SlotSet duplicated, SlotSet inTransit, SlotSet disputed) {
  public static SlotCoverage compute(Map<GroupId, SlotOwnership> ownershipByGroup) {
    BitSet owned = new BitSet();
    BitSet covered = new BitSet();
    SlotSet duplicated = SlotSet.EMPTY;
    SlotSet inTransit = SlotSet.EMPTY;
    for (SlotOwnership ownership : ownershipByGroup.values()) {
      covered.or(findCoveredSlots(ownership, ownershipByGroup.values()));
      // A restore makes no confirmation, so an outdated copy is a second owner too.
      BitSet slots = ownership.getOwnedSlots().toBits();
      if (slots.intersects(owned)) {
        duplicated = duplicated.union(SlotSet.ofBits(owned).intersect(SlotSet.ofBits(slots)));
      }
      owned.or(slots);
      for (SlotMove move : ownership.moves()) {
        SlotOwnership target = ownershipByGroup.get(move.peer());
        SlotMove imported = target == null ? null : target.findMove(move.id());
        if (move.step() == SlotMove.Step.RELEASED && imported != null && imported.isImport()) {
          inTransit = inTransit.union(move.slots());
        }
      }
    }
    return new SlotCoverage(
        SlotSet.ALL.subtract(SlotSet.ofBits(covered)).subtract(inTransit),
        duplicated,
        inTransit,
        findLaterReleases(ownershipByGroup.values()).subtract(duplicated));
  }

  private static SlotSet findLaterReleases(Collection<SlotOwnership> ownerships) {
    BitSet disputed = new BitSet();
    ownerships.stream()
        .flatMap(ownership -> ownership.assignments().stream())
        .filter(assignment -> !assignment.isOwned())
        .forEach(release ->
            ownerships.forEach(owner ->
                disputed.or(owner.findSlotsDisputedByRelease(release.slots(), release.epoch()))));
    return SlotSet.ofBits(disputed);
  }

  /**
   * Omits the slots that a confirmation will give up, since another group has released newer rows.
   */
  private static BitSet findCoveredSlots(
      SlotOwnership owner, Collection<SlotOwnership> ownerships) {
    BitSet slots = owner.getOwnedSlots().toBits();
    if (owner.needsConfirmation()) {
      ownerships.stream()
          .flatMap(ownership -> ownership.moves().stream())
          .filter(move -> move.step() == SlotMove.Step.RELEASED)
          .forEach(move ->
              move.slots().toBits().stream()
                  .filter(slot -> move.getRowEpoch() > owner.getEpoch(slot))
                  .forEach(slots::clear));
    }
    return slots;
  }

  public SlotSet getInexactSlots() {
    return orphaned.union(duplicated).union(inTransit).union(disputed);
  }

  public boolean isExact() {
    return getInexactSlots().isEmpty();
  }
}
