package io.rejoindb.consensus.port;

import io.rejoindb.consensus.model.VolumeUse;

/** Why a core stopped, and what its host does next. */
public enum StopReason {
  /** A later generation holds the seat. The process exits and never asks to join again. */
  SUPERSEDED,
  /**
   * A forced recovery replaced the volume's history. The host sets the data aside ({@link
   * DurableState#withoutData}) and starts a new core with a new generation.
   */
  HISTORY_REPLACED,
  /**
   * The volume holds an unrelated history. The host releases it and starts a new core with {@link
   * VolumeUse#REFUSED}.
   */
  VOLUME_REFUSED
}
