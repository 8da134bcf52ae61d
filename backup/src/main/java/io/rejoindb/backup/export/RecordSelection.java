package io.rejoindb.backup.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rejoindb.backup.point.OwnerAlignment;
import io.rejoindb.backup.point.RestorePoint;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.resp.HashSlots;
import java.io.IOException;
import java.util.List;

/**
 * Some records of a restore point.
 *
 * @param groups empty for all
 */
public record RecordSelection(List<GroupId> groups, String prefix) {
  boolean selectsAllRecords() {
    return groups.isEmpty() && prefix.isEmpty();
  }

  byte[] getPrefixBytes() {
    return prefix.getBytes(UTF_8);
  }

  /** Returns the one slot of a prefix that includes a whole hash tag, or else all slots. */
  SlotSet getSlots() {
    int tagStart = prefix.indexOf('{');
    if (tagStart < 0 || prefix.indexOf('}', tagStart) <= tagStart + 1) {
      return SlotSet.ALL;
    }
    int slot = HashSlots.computeSlot(getPrefixBytes());
    return SlotSet.ofRange(slot, slot);
  }

  RestorePoint alignPoint(RestorePoint point) throws IOException {
    for (GroupId group : groups) {
      var _ = point.getBackup(group);
    }
    return OwnerAlignment.alignPoint(point, getSlots(), groups);
  }

  List<GroupId> listGroups(RestorePoint point) throws IOException {
    return groups.isEmpty() ? point.findOwners(getSlots()) : groups;
  }
}
