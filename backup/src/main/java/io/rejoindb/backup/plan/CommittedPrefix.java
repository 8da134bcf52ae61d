package io.rejoindb.backup.plan;

import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogIndex;
import org.jspecify.annotations.Nullable;

/** The entries that a group's leader had confirmed before its copy, and that the copy must have. */
public record CommittedPrefix(History history, LogIndex lastIndex) {
  /** Returns why a member's image lacks the prefix, or null if it has it. */
  public @Nullable String findShortfall(HistoryId imageHistoryId, LogIndex imageIndex) {
    if (!imageHistoryId.equals(history.id())) {
      return "has a volume of history %s, not of %s"
          .formatted(imageHistoryId.value(), history.id().value());
    }
    return lastIndex.isAfter(imageIndex) ? "has not applied index " + lastIndex + " yet" : null;
  }
}
