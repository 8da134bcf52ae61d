package io.rejoindb.simulation.host;

/** Why a process ended. */
public enum ExitCause {
  /** After announcing its shutdown. */
  STOPPED,
  /** SIGKILL: the page cache survives, and peers see their connections reset. */
  KILLED,
  /** Unsynced data is lost or torn, and peers see only silence. */
  POWER_LOSS,
  SUPERSEDED,
  VOLUME_FAILED
}
