package io.rejoindb.simulation.host;

/** Paths of the host and the storage that no {@code ReplicaEvent} reports. */
public enum RarePath {
  WAITED_FOR_LOCK,
  VOLUME_REFUSED,
  DONOR_STARTED,
  CORRUPT_DATA_SET_ASIDE,
  CORRUPTION_FOUND_WHILE_RUNNING,
  HISTORY_REPLACED,
  UNSYNCED_DATA_LOST,
  CRASH_BETWEEN_DISK_OPERATIONS,
  CRASH_DURING_INSTALL,
  WAITED_FOR_SPACE,
  LOG_COMPACTED,
  IMAGE_FETCH_FAILED
}
