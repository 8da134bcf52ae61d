package io.rejoindb.consensus.model;

import org.jspecify.annotations.Nullable;

/** A position that a group is known to have committed, kept outside the group. */
public record Watermark(HistoryId historyId, int epoch, LogPosition position) {
  /**
   * Returns the watermark at {@code position}, or null if {@code history} is null or is not known
   * to have committed. A successor history inherits its parent's commit position.
   *
   * @param provenInHistory whether the process is a proven voter of {@code history}
   */
  public static @Nullable Watermark createInHistory(
      @Nullable History history, LogPosition position, boolean provenInHistory) {
    return history == null || (history.epoch() > 0 && !provenInHistory)
        ? null
        : new Watermark(history.id(), history.epoch(), position);
  }
}
