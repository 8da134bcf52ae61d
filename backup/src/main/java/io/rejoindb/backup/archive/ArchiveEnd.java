package io.rejoindb.backup.archive;

import io.rejoindb.consensus.model.LogIndex;

/**
 * The last entry of an archive.
 *
 * @param timeMillis every write that was acknowledged up to this time precedes the end; 0 if the
 *     archive has no time
 */
public record ArchiveEnd(LogIndex index, long timeMillis) {
  public ArchiveEnd addFrame(ArchiveFrame frame) {
    LogIndex lastIndex = frame.getLastPosition().index();
    return new ArchiveEnd(
        lastIndex.isAfter(index) ? lastIndex : index, Math.max(timeMillis, frame.getEndMillis()));
  }
}
