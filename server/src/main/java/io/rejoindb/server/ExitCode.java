package io.rejoindb.server;

/** Why a replica or witness process exited. */
public enum ExitCode {
  /** It was asked to stop, and did so in order. */
  STOPPED(0),
  /** The command line, the configuration or a secret is invalid. */
  INVALID_CONFIGURATION(2),
  /** The volume returned an I/O error, or was renamed, replaced or removed. */
  VOLUME_FAILED(4),
  /**
   * Another process holds this member's seat, and the scheduler must not restart this one. It is
   * not 3, with which the JVM exits when it runs out of memory.
   */
  SUPERSEDED(5),
  /** An invariant was violated. A restart is safe. */
  INTERNAL_ERROR(70),
  /** The configuration file is unreadable: its path is wrong, or it is not mounted yet. */
  CONFIGURATION_UNAVAILABLE(75);

  private final int value;

  ExitCode(int value) {
    this.value = value;
  }

  public int getValue() {
    return value;
  }
}
