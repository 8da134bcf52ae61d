package io.rejoindb.consensus.model;

import java.util.List;

/**
 * What the core needs to know of a durable log and its state machine, without the payloads.
 *
 * @param base the position before the first retained entry; at most {@code appliedIndex}
 * @param termStarts the position of the first retained entry of each term, in order
 * @param lastIndex the index of the last entry, or of {@code base}; at least {@code appliedIndex}
 * @param appliedIndex the last entry that the state machine holds, which is committed
 * @param memberships the membership at {@code appliedIndex}, if any, then every later one
 * @param lineage the recoveries up to {@code appliedIndex}
 * @param hasStore false if the state machine was deleted to make room for an image
 */
public record LogSummary(
    LogPosition base,
    List<LogPosition> termStarts,
    LogIndex lastIndex,
    LogIndex appliedIndex,
    List<MembershipEntry> memberships,
    Lineage lineage,
    boolean hasStore) {
  public static final LogSummary EMPTY =
      new LogSummary(
          LogPosition.ZERO,
          List.of(),
          LogIndex.ZERO,
          LogIndex.ZERO,
          List.of(),
          Lineage.EMPTY,
          true);

  public LogSummary {
    termStarts = List.copyOf(termStarts);
    memberships = List.copyOf(memberships);
    if (base.index().isAfter(appliedIndex) || appliedIndex.isAfter(lastIndex)) {
      throw new IllegalArgumentException(
          "expected base <= appliedIndex <= lastIndex: "
              + base
              + ", "
              + appliedIndex
              + ", "
              + lastIndex);
    }
  }

  public LogSummary withoutStore() {
    return new LogSummary(base, termStarts, lastIndex, appliedIndex, memberships, lineage, false);
  }

  public LogPosition lastPosition() {
    return termStarts.isEmpty() ? base : new LogPosition(termStarts.getLast().term(), lastIndex);
  }
}
