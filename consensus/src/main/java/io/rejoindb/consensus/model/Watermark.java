package io.rejoindb.consensus.model;

import org.jspecify.annotations.Nullable;

/** A position that a group is known to have committed, kept outside the group. */
public record Watermark(HistoryId historyId, int epoch, LogPosition position) {
  /** Returns the watermark at {@code position}, or null if {@code history} is null. */
  public static @Nullable Watermark createInHistory(
      @Nullable History history, LogPosition position) {
    return history == null ? null : new Watermark(history.id(), history.epoch(), position);
  }
}
