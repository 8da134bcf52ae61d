package io.rejoindb.consensus.model;

/** How a core uses the volume that it was given. */
public enum VolumeUse {
  /** The volume is this member's, or was empty. */
  OWN,
  /** The volume is somebody else's. The core answers as for an empty volume and writes nothing. */
  REFUSED,
  /**
   * A process that refused the volume offers its log to the owning group, under the owner's name.
   * The core writes nothing and never counts as that member's report.
   */
  DONOR
}
