package io.rejoindb.config;

import io.rejoindb.consensus.model.GroupId;
import org.jspecify.annotations.Nullable;

/**
 * What a group's log says about a range that it owns, or has owned.
 *
 * @param epoch rises with each change of a slot's owner; 0 in the initial layout
 * @param recipient the group that got the range in {@code epoch}, or null if this group owns it
 */
public record SlotAssignment(SlotRange slots, long epoch, @Nullable GroupId recipient) {
  public boolean isOwned() {
    return recipient == null;
  }
}
