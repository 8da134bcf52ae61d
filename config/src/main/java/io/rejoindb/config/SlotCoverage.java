package io.rejoindb.config;

import io.rejoindb.consensus.model.GroupId;
import java.util.BitSet;
import java.util.Map;

/**
 * The slots that do not have exactly one owner. A move between the moments of two groups' states
 * can make a slot seem orphaned or duplicated.
 *
 * @param inTransit released by one group, and not yet acquired by the group that imports them
 */
public record SlotCoverage(SlotSet orphaned, SlotSet duplicated, SlotSet inTransit) {
  public static SlotCoverage compute(Map<GroupId, SlotOwnership> ownershipByGroup) {
    BitSet owned = new BitSet();

    SlotSet duplicated = SlotSet.EMPTY;
    SlotSet inTransit = SlotSet.EMPTY;
    for (SlotOwnership ownership : ownershipByGroup.values()) {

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
        SlotSet.ALL.subtract(SlotSet.ofBits(owned)).subtract(inTransit), duplicated, inTransit);
  }

  public SlotSet getInexactSlots() {
    return orphaned.union(duplicated).union(inTransit);
  }

  public boolean isExact() {
    return getInexactSlots().isEmpty();
  }
}
