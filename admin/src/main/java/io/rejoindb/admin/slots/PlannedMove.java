package io.rejoindb.admin.slots;

import io.rejoindb.admin.status.StatusText;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupId;
import java.util.Locale;

/** Slots to move, with their estimated size. */
public record PlannedMove(GroupId source, GroupId target, SlotSet slots, long sizeBytes) {
  @Override
  public String toString() {
    return String.format(
        Locale.ROOT,
        "group %s -> %s: slots %s (%.1f MiB)",
        source,
        target,
        StatusText.formatNames(slots.ranges()),
        sizeBytes / (double) (1 << 20));
  }
}
