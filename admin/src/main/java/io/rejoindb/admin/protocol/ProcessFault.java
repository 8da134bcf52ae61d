package io.rejoindb.admin.protocol;

/** A present fault that a process has detected, and that its consensus state does not show. */
public record ProcessFault(Kind kind, String detail) {
  /** The names are the values of the label {@code kind} of {@code rejoindb_fault}. */
  public enum Kind {
    /** It has coordinated several recoveries, none of which has completed. */
    REPEATED_RECOVERY,
    /** A running peer and this process reject each other's connections. */
    FAILED_HANDSHAKE,
    /** Clients could not use it as a leader. */
    UNUSABLE_BY_CLIENTS,
    /** It has recently refused a client because of the connection limit. */
    REFUSED_CONNECTIONS,
    /** It leads, and refuses writes that add data for lack of disk space. */
    REFUSED_GROWTH,
    /** One of its files is invalid or outdated, so it could not start or recover again. */
    FAILED_RELOAD,
    /** It leads, and too few observers answer for a move, a replacement or a ballot to go on. */
    WAITING_SYNC,
    /** It leads a group that stores a gateway's proof of a rollback. */
    ROLLED_BACK
  }
}
