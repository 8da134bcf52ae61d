package io.rejoindb.simulation.site;

import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.SlotClaim;
import io.rejoindb.config.SlotEpoch;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.SlotRange;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupId;
import java.util.ArrayList;
import java.util.List;

/** The groups' true ownership. Slots are dealt in turn, so that each is a range of its own. */
final class SiteOwnership {
  private final List<SlotOwnership> ownerships = new ArrayList<>();
  private final GroupId[] owners = new GroupId[ClusterLayout.SLOT_COUNT];

  SiteOwnership(ClusterLayout layout) {
    layout
        .getGroups()
        .forEach(
            group -> ownerships.add(SlotOwnership.createInitial(layout.getInitialSlots(group))));
    for (int slot = 0; slot < owners.length; slot++) {
      owners[slot] = layout.getInitialOwner(slot);
      moveSlot(slot, new GroupId(slot % layout.groupCount()));
    }
  }

  SlotOwnership getOwnership(GroupId group) {
    return ownerships.get(group.value());
  }

  GroupId getOwner(int slot) {
    return owners[slot];
  }

  SlotClaim moveSlot(int slot, GroupId target) {
    GroupId source = owners[slot];
    SlotSet slots = SlotSet.ofRange(slot, slot);
    SlotEpoch epoch = new SlotEpoch(0, getOwnership(source).getEpoch(slot).moveNumber() + 1);
    ownerships.set(source.value(), getOwnership(source).assignSlots(slots, epoch, target));
    ownerships.set(target.value(), getOwnership(target).assignSlots(slots, epoch, null));
    owners[slot] = target;
    return new SlotClaim(new SlotRange(slot, slot), target, epoch);
  }
}
