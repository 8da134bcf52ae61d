package io.rejoindb.consensus.model;

/** How a core uses the volume that it was given. */
public enum VolumeUse {
  /** The volume is this member's, or was empty. */
  OWN,
  /**
   * The volume is somebody else's. The core writes nothing, and a recovery counts it only together
   * with a donor of the member's own volume.
   */
  REFUSED,
  /**
   * A process that refused the volume offers its log to the owning group, under the owner's name.
   * The core writes nothing and promises only after the host has confirmed that the volume is
   * unchanged.
   */
  DONOR
}
