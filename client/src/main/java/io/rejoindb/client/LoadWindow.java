package io.rejoindb.client;

/**
 * What happened to a {@link Backlog} in an interval with at least one answer.
 *
 * @param pendingCount the incomplete calls at {@code endNanos}
 * @param minLatencyNanos the lowest latency of an answered call
 */
record LoadWindow(
    long startNanos,
    long endNanos,
    long admittedCount,
    long refusedCount,
    long answeredCount,
    int pendingCount,
    long minLatencyNanos) {

  /** Returns how many more calls were submitted than answered. */
  long computeExcessCount() {
    return admittedCount + refusedCount - answeredCount;
  }

  double computeAnswersPerNano() {
    return (double) answeredCount / (endNanos - startNanos);
  }

  /** Returns the union of this window and {@code next}, which starts at its end. */
  LoadWindow appendWindow(LoadWindow next) {
    return new LoadWindow(
        startNanos,
        next.endNanos,
        admittedCount + next.admittedCount,
        refusedCount + next.refusedCount,
        answeredCount + next.answeredCount,
        next.pendingCount,
        Math.min(minLatencyNanos, next.minLatencyNanos));
  }
}
