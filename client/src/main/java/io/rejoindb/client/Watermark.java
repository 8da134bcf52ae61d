package io.rejoindb.client;

/**
 * The highest committed log position that a client has seen in one group. A leader that is behind
 * it has lost acknowledged writes, and answers that client with {@code ROLLEDBACK}.
 */
public record Watermark(int groupId, String historyId, long epoch, long commitIndex) {
  boolean isAfter(Watermark other) {
    return epoch == other.epoch ? commitIndex > other.commitIndex : epoch > other.epoch;
  }
}
