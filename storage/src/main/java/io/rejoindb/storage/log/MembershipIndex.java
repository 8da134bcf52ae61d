package io.rejoindb.storage.log;

import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.MembershipEntry;
import java.util.ArrayList;
import java.util.List;

/** Every membership entry of a log from {@code firstIndex} on. */
record MembershipIndex(LogIndex firstIndex, List<MembershipEntry> entries) {

  MembershipIndex append(List<? extends LogEntry> appended) {
    List<MembershipEntry> extended = null;
    for (LogEntry entry : appended) {
      if (entry instanceof MembershipEntry membership) {
        if (extended == null) {
          extended = new ArrayList<>(entries);
        }
        extended.add(membership);
      }
    }
    return extended == null ? this : new MembershipIndex(firstIndex, extended);
  }

  /** Returns the index of a log that has lost the entries from {@code index} on. */
  MembershipIndex removeFrom(LogIndex index) {
    return new MembershipIndex(
        firstIndex.min(index),
        entries.stream().filter(entry -> index.isAfter(entry.index())).toList());
  }

  MembershipIndex removeBefore(LogIndex index) {
    return new MembershipIndex(
        firstIndex.max(index),
        entries.stream().filter(entry -> entry.index().isAtLeast(index)).toList());
  }
}
