package io.rejoindb.connection.session;

/**
 * The life cycle of a connection. It alternates between {@link #SERVING} and {@link #MOVING}. From
 * {@link #QUITTING} on, it only goes to later states, and may skip any.
 */
public enum ConnectionState {
  /** Decodes requests and sends their replies. */
  SERVING,
  /** Is between two event loops, with no unfinished request. Input is only queued. */
  MOVING,
  /** Discards input. The requests so far are executed and answered. */
  QUITTING,
  /** The back end has answered its unfinished requests with errors, which are being sent. */
  CANCELLED,
  /** The socket has taken every reply, and waits for the client to acknowledge them. */
  LINGERING,
  /** The socket is closed, and the memory is released. */
  CLOSED;

  public boolean isAtLeast(ConnectionState other) {
    return compareTo(other) >= 0;
  }

  boolean canPrecede(ConnectionState next) {
    return this == MOVING ? next == SERVING || next == CLOSED : !isAtLeast(next);
  }
}
