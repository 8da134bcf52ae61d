package io.rejoindb.consensus.model;

import org.jspecify.annotations.Nullable;

/**
 * A position that a group is known to have committed, kept outside the group.
 *
 * @param lineage at most the last recovery up to {@code position}
 */
public record Watermark(HistoryId historyId, int epoch, LogPosition position, Lineage lineage) {
  public Watermark {
    lineage = lineage.keepLast(1);
  }

  /** Creates a watermark whose recoveries are unknown. */
  public Watermark(HistoryId historyId, int epoch, LogPosition position) {
    this(historyId, epoch, position, Lineage.createUnknown(position));
  }

  public Watermark(History history, LogPrefix committed) {
    this(history.id(), history.epoch(), committed.position(), committed.lineage());
  }

  /**
   * Returns the watermark of {@code committed}, or null if {@code history} is null or is not known
   * to have committed. A successor history inherits its parent's commit position.
   *
   * @param provenInHistory whether the process is a proven voter of {@code history}
   */
  public static @Nullable Watermark createInHistory(
      @Nullable History history, LogPrefix committed, boolean provenInHistory) {
    return history == null || (history.epoch() > 0 && !provenInHistory)
        ? null
        : new Watermark(history, committed);
  }

  public LogPrefix toPrefix() {
    return new LogPrefix(position, lineage);
  }
}
