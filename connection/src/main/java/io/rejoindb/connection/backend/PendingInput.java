package io.rejoindb.connection.backend;

/** The received bytes of a connection that belong to no exchange yet. */
public interface PendingInput {
  /** Returns whether received bytes, or the refusal of a request, wait to become an exchange. */
  boolean hasInput();

  /** Returns whether every received byte belongs to an exchange. */
  boolean isBetweenRequests();

  /** Returns whether the next request waits for the memory budget. */
  boolean isWaitingForMemory();
}
