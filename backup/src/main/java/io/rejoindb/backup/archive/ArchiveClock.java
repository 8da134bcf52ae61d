package io.rejoindb.backup.archive;

import io.rejoindb.consensus.model.AgreedTime;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.records.keyspace.LoggedState;

/**
 * Follows a group's clock through the frames of its archive, and detects where it was set back.
 *
 * <p>An entry may commit long after its logged clock, and a frame's time is read before its
 * entries. So an entry is compared only with earlier entries, and a frame only with earlier frames.
 */
public final class ArchiveClock {
  private long entryMillis;
  private long frameMillis;

  /** Returns the latest time since the clock was last set back, or 0. */
  public long getMillis() {
    return Math.max(entryMillis, frameMillis);
  }

  /** Returns whether the clock was set back before or within {@code frame}. */
  boolean recordFrame(ArchiveFrame frame) {
    boolean isSetBack = false;
    for (LogEntry entry : frame.entries()) {
      isSetBack |= recordEntry(LoggedState.readClockMillis(entry)) > 0;
    }
    return recordFrameEnd(frame.coveredMillis()) > 0 || isSetBack;
  }

  /** Returns by how many milliseconds {@code clockMillis} sets the clock back, or 0. */
  public long recordEntry(long clockMillis) {
    long backwardStepMillis = detectBackwardStep(entryMillis, clockMillis);
    entryMillis = Math.max(entryMillis, clockMillis);
    return backwardStepMillis;
  }

  /** Returns by how many milliseconds {@code coveredMillis} sets the clock back, or 0. */
  public long recordFrameEnd(long coveredMillis) {
    long backwardStepMillis = detectBackwardStep(frameMillis, coveredMillis);
    frameMillis = Math.max(getMillis(), coveredMillis);
    return backwardStepMillis;
  }

  private long detectBackwardStep(long earlierMillis, long laterMillis) {
    if (laterMillis <= 0 || earlierMillis - laterMillis <= AgreedTime.TOLERANCE_MILLIS) {
      return 0;
    }
    entryMillis = 0;
    frameMillis = 0;
    return earlierMillis - laterMillis;
  }
}
