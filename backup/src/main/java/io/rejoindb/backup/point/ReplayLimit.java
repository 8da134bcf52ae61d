package io.rejoindb.backup.point;

import io.rejoindb.backup.archive.ArchiveEnd;
import io.rejoindb.consensus.model.GroupId;
import java.time.Instant;
import java.util.Map;

/** How much of the archive a restore replays onto a backup. */
public sealed interface ReplayLimit {
  /** Nothing is replayed. */
  ReplayLimit NONE = new Ends(Map.of());

  /** Each group is replayed up to {@code time}, by its own clock. */
  record Time(Instant time) implements ReplayLimit {}

  /** Each group is replayed up to its own entry. A group without one stays at its backup. */
  record Ends(Map<GroupId, ArchiveEnd> endByGroup) implements ReplayLimit {
    public Ends {
      endByGroup = Map.copyOf(endByGroup);
    }
  }
}
