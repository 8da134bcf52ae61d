package io.rejoindb.testbed.check;

import io.rejoindb.testbed.history.WriteIds;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Everything that a history says about one state of a partition. */
final class Revision {
  private static final long[] NO_ROWS = {};

  final long number;

  /** The operations that saw this state. They follow the write, and precede the next write. */
  final TimeBounds reads = new TimeBounds();

  /** The transaction that produced this state, once it is known. */
  @Nullable PartitionWrite write;

  /** Whether a page shows this state. If not, the next three fields are unset. */
  boolean isObserved;

  long observedWriteId = WriteIds.ABSENT;
  long observedVersion;
  long[] observedRows = NO_ROWS;

  Revision(long number) {
    this.number = number;
  }

  /** Merges the rows of another page, and returns whether they agree with the earlier pages. */
  boolean mergeRows(long[] rowWriteIds) {
    int commonCount = Math.min(rowWriteIds.length, observedRows.length);
    boolean isEqual = Arrays.equals(rowWriteIds, 0, commonCount, observedRows, 0, commonCount);
    if (rowWriteIds.length > observedRows.length) {
      observedRows = rowWriteIds;
    }
    return isEqual;
  }
}
