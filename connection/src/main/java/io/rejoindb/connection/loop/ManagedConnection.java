package io.rejoindb.connection.loop;

/** What a port asks of all its connections. Each method runs on the connection's loop. */
public interface ManagedConnection {
  /** Lets the back end retry, if it has requests that wait for an outside event. */
  void resumeHeldRequests();

  /** Moves an idle connection now. Those to a standby would otherwise all move in the handover. */
  void updateLoopAssignment();

  /** Closes the connection if it keeps scarce memory without progress, and otherwise retries. */
  void closeIfStalled();

  /** Like {@link #closeWithErrors}, if the connection's password has been removed. */
  void closeIfRevoked();

  /**
   * Closes the connection if it has sent all replies, has no transaction, and has been silent for
   * {@code idleNanos}. It ends a blocked command first.
   */
  void closeIfIdleFor(long idleNanos);

  /**
   * Like {@link #closeWithErrors}, once no reply to a write would be lost that its client takes.
   */
  void closeAfterSentWrites();

  /** Like {@link #closeAfterSentWrites}, once no pipeline is arriving that a close would repeat. */
  void closeAfterPipeline();

  /**
   * Answers the unfinished requests with errors, and closes the connection. One that has written
   * stays open while its client takes the replies, so the caller must repeat the call.
   */
  void closeWithErrors();
}
