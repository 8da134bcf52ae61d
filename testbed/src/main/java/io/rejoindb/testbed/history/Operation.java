package io.rejoindb.testbed.history;

/**
 * One request with its answer.
 *
 * @param key identifies the register or partition; the two kinds have separate key numbers
 * @param invocationNanos taken before the first attempt was sent, in nanoseconds since the epoch
 * @param completionNanos taken after the final answer arrived, on the same clock
 */
public record Operation(
    long key, long invocationNanos, long completionNanos, Outcome outcome, Action action) {

  public Operation {
    if (completionNanos < invocationNanos) {
      throw new IllegalArgumentException(
          "completionNanos=%d is before invocationNanos=%d"
              .formatted(completionNanos, invocationNanos));
    }
  }
}
