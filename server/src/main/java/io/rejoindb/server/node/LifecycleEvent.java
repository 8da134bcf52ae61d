package io.rejoindb.server.node;

/** The kinds of events that the process logs itself, besides those of its cores. */
public enum LifecycleEvent {
  /** A file, the listen address or the volume directory is not usable yet. */
  WAITING_TO_START,
  LISTENING,
  WAITING_FOR_PORT,
  WAITING_FOR_LOCK,
  DISK_FULL,
  /** A new generation is durable, and the core starts. */
  GENERATION_OPENED,
  VOLUME_REFUSED,
  /** The log of a refused volume is offered to the group that owns it. */
  LOG_OFFERED,
  LOG_NOT_OFFERED,
  /** The volume's data is corrupt. It is set aside and rebuilt from peers. */
  VOLUME_CORRUPT,
  /** A read failed with EIO. The volume is opened again, and the second time gets a snapshot. */
  VOLUME_UNREADABLE,
  VOLUME_FAILED,
  HISTORY_REPLACED,
  SUPERSEDED,
  SUCCESSOR_GONE,
  /** A step of a move, or of a new history's confirmation of its slots. */
  SLOTS_CHANGED,
  /** A connection attempt failed for a cause that an operator may need to fix. */
  PEER_REJECTED,
  /** Large packets to a peer seem to be dropped, so new connections use small segments. */
  MTU_FALLBACK,
  CERTIFICATES_RELOADED,
  SECRETS_RELOADED,
  /** The address file or a TLS file has become invalid. Its last contents stay in use. */
  RELOAD_FAILED,
  STOPPING,
  EXITED
}
