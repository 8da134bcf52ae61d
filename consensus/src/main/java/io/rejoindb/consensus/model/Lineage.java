package io.rejoindb.consensus.model;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The recoveries in a log up to some position. Committed logs of one history diverge only at a
 * recovery that one of them lacks, and only beyond the fault bound.
 *
 * @param maxUnlistedTerm every recovery of a later term is in {@code recoveries}
 * @param recoveries the last recoveries, oldest first
 */
public record Lineage(Term maxUnlistedTerm, List<RecoveryMark> recoveries) {
  public static final Lineage EMPTY = createUnknown(LogPosition.ZERO);

  private static final Comparator<RecoveryMark> INDEX_ORDER =
      Comparator.comparing(recovery -> recovery.position().index());

  public Lineage {
    recoveries = List.copyOf(recoveries);
  }

  /** Returns the lineage of a log that ends at {@code last}, and whose recoveries are unknown. */
  public static Lineage createUnknown(LogPosition last) {
    return new Lineage(last.term(), List.of());
  }

  /** Returns the lineage that ends with {@code recoveries}, of which there is at least one. */
  public static Lineage createWithLast(List<RecoveryMark> recoveries) {
    return new Lineage(new Term(recoveries.getFirst().position().term().value() - 1), recoveries);
  }

  public Lineage append(RecoveryMark recovery) {
    return new Lineage(
        maxUnlistedTerm, Stream.concat(recoveries.stream(), Stream.of(recovery)).toList());
  }

  /** Returns this lineage with at most its last {@code count} recoveries. */
  public Lineage keepLast(int count) {
    int droppedCount = recoveries.size() - count;
    return droppedCount <= 0
        ? this
        : new Lineage(
            recoveries.get(droppedCount - 1).position().term(),
            recoveries.subList(droppedCount, recoveries.size()));
  }

  public @Nullable RecoveryMark findLastRecovery() {
    return recoveries.isEmpty() ? null : recoveries.getLast();
  }

  /** Returns a term after which no entry was written by a recovery. */
  public Term getMaxRecoveryTerm() {
    return recoveries.isEmpty() ? maxUnlistedTerm : recoveries.getLast().position().term();
  }

  /**
   * Returns whether a log that reaches the index of {@code recovery} is known not to contain it.
   */
  boolean excludes(RecoveryMark recovery) {
    if (!recovery.position().term().isAfter(maxUnlistedTerm)) {
      return false;
    }
    int found = Collections.binarySearch(recoveries, recovery, INDEX_ORDER);
    return found < 0 || !recoveries.get(found).isSameAs(recovery);
  }
}
