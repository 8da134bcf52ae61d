package io.rejoindb.simulation.backup;

/** What backups, the archiver and restores have reached in a run. */
public enum BackupPath {
  BACKUP_WRITTEN,
  COPIES_REPEATED,
  ARCHIVER_KILLED,
  ARCHIVER_LOST_POWER,
  ARCHIVE_GAP,
  ARCHIVE_OF_NEW_HISTORY,
  TIME_RESTORED,
  TIME_MOVED_BACK,
  TIME_REFUSED,
  LATEST_RESTORED,
  LATEST_WITH_UNDONE_MOVE,
  ADDED_GROUP_RESTORED
}
