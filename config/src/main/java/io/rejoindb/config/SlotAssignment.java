package io.rejoindb.config;

import io.rejoindb.consensus.model.GroupId;
import org.jspecify.annotations.Nullable;

/**
 * What a group's log says about a range that it owns, or has released.
 *
 * @param recipient the group that got the range in {@code epoch}, or null if this group owns it
 */
public record SlotAssignment(SlotRange slots, SlotEpoch epoch, @Nullable GroupId recipient) {
  public boolean isOwned() {
    return recipient == null;
  }
}
