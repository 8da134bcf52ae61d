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
 * @param maxRecoveryTerm no entry of a later term was written by a recovery
 * @param recoveries the last recoveries, oldest first and without a gap. Earlier ones are unknown.
 */
public record Lineage(Term maxRecoveryTerm, List<RecoveryMark> recoveries) {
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

  public Lineage append(RecoveryMark recovery) {
    return new Lineage(
        recovery.position().term(),
        Stream.concat(recoveries.stream(), Stream.of(recovery)).toList());
  }

  /** Returns this lineage with at most its last {@code count} recoveries. */
  public Lineage keepLast(int count) {
    int size = recoveries.size();
    return size <= count
        ? this
        : new Lineage(maxRecoveryTerm, recoveries.subList(size - count, size));
  }

  public @Nullable RecoveryMark findLastRecovery() {
    return recoveries.isEmpty() ? null : recoveries.getLast();
  }

  /**
   * Returns whether a log that reaches the index of {@code recovery} is known not to contain it.
   */
  boolean excludes(RecoveryMark recovery) {
    LogPosition position = recovery.position();
    if (position.term().isAfter(maxRecoveryTerm)) {
      return true;
    }
    if (recoveries.isEmpty()) {
      return false;
    }
    LogPosition first = recoveries.getFirst().position();
    if (first.index().isAfter(position.index())) {
      return !first.term().isAfter(position.term());
    }
    int found = Collections.binarySearch(recoveries, recovery, INDEX_ORDER);
    return found < 0 || !recoveries.get(found).equals(recovery);
  }
}
