package io.rejoindb.records.execution.read;

/**
 * The result of executing some consecutive reads of a connection.
 *
 * @param executedCount how many of them have their reply
 * @param nextStep what the read after those needs
 */
public record ReadTurn(int executedCount, NextStep nextStep) {
  public enum NextStep {
    /** Another turn on the loop, if any read is left. */
    LOOP,
    SHORT_WORKER,
    LONG_WORKER,
    /** A log entry that advances the logged clock. */
    CLOCK_ENTRY,
    /** The store has closed or failed, or the connection has closed. */
    REJECTION
  }
}
