package io.rejoindb.server.node;

/**
 * Where a process is in its life cycle.
 *
 * @param reason what an operator needs to know about the phase; empty if there is nothing to add
 */
public record NodeState(Phase phase, String reason) {
  /** No core exists while the process starts or waits. */
  public enum Phase {
    /** It opens, or reopens, its volume. */
    STARTING,
    /** Another process holds the volume's lock. */
    WAITING_FOR_LOCK,
    /** The client port or the peer port cannot be bound yet. */
    WAITING_FOR_PORT,
    /** The volume's file system has no free space. A running core waits for it. */
    DISK_FULL,
    RUNNING,
    /** The volume belongs to another member or cluster, and is left unmodified. */
    REFUSED,
    /** It was asked to stop. */
    STOPPING
  }
}
