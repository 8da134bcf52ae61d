package io.rejoindb.client;

/**
 * The highest committed log position that a client has seen in one group. A leader that lacks it
 * has lost acknowledged writes, and answers that client with {@code ROLLEDBACK}.
 *
 * @param historyId opaque text, which from a leader also identifies the last entry and lists the
 *     slots that the group has acquired
 */
public record Watermark(int groupId, String historyId, long epoch, long commitIndex) {
  Watermark withHistoryId(String newHistoryId) {
    return new Watermark(groupId, newHistoryId, epoch, commitIndex);
  }

  /** Returns the later of the two watermarks, with the later mark of an entry. */
  Watermark merge(Watermark other) {
    if (epoch != other.epoch) {
      return epoch > other.epoch ? this : other;
    }
    Watermark later = other.commitIndex > commitIndex ? other : this;
    long numberDifference = other.getMarkNumber() - getMarkNumber();
    Watermark marked = numberDifference > 0 ? other : this;
    return numberDifference == 0
        ? later
        : new Watermark(groupId, marked.historyId, epoch, later.commitIndex);
  }

  /**
   * Returns the number that ends a {@code historyId} of the form {@code id.writer.number}, or 0.
   */
  private long getMarkNumber() {
    int dotIndex = historyId.lastIndexOf('.');
    return dotIndex < 0 ? 0 : Long.parseLong(historyId.substring(dotIndex + 1));
  }
}
