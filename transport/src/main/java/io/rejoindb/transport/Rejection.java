package io.rejoindb.transport;

/**
 * Why a handshake failed. The side that rejects sends the ordinal as a frame of one byte, in every
 * protocol version.
 */
public enum Rejection {
  MALFORMED_FRAME("a handshake frame is malformed"),
  UNSUPPORTED_VERSION(
      "the two processes have no peer protocol version in common; upgrade a process that runs a"
          + " release before 0.2.0 to 0.2.0 and run its finalize-upgrade, or stop all processes"
          + " before starting this release (docs/upgrade.md)"),
  OTHER_CLUSTER("the address belongs to a process of another cluster"),
  OTHER_MEMBER("the address belongs to a process of another member"),
  SAME_PROCESS("the address belongs to this process"),
  INVALID_PROOF("the two processes have different cluster secrets"),
  OTHER_LAYOUT("the two processes have different values under [cluster] in cluster.toml"),
  MISSING_CERTIFICATE("the dialing process presented no TLS certificate");

  private final String description;

  Rejection(String description) {
    this.description = description;
  }

  public String getDescription() {
    return description;
  }

  /** Returns whether another member, possibly of another cluster, now has the dialed address. */
  public boolean isRecycledAddress() {
    return this == OTHER_CLUSTER || this == OTHER_MEMBER;
  }
}
