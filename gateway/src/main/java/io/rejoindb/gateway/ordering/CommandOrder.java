package io.rejoindb.gateway.ordering;

/** Which of a connection's pipelined commands take effect in the order of their sending. */
public enum CommandOrder {
  /** Those on one slot. Different slots proceed concurrently. */
  SLOT,

  /**
   * All, as on one server. Each change of slot within a pipeline waits for a commit, so this is
   * only for applications that depend on the order of different keys. See
   * journal/gateway-ordering.md.
   */
  CONNECTION
}
