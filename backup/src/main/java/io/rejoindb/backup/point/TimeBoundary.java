package io.rejoindb.backup.point;

import io.rejoindb.backup.archive.ArchiveClock;
import io.rejoindb.consensus.model.AgreedTime;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.records.keyspace.LoggedState;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds where a group's archive passes a time. It takes the frames behind that boundary too,
 * because they may show that the clock which passed the time was wrong.
 */
final class TimeBoundary implements ReplayBoundary {
  private final long timeMillis;
  private final ArchiveClock clock = new ArchiveClock();
  private @Nullable String ambiguity;
  private boolean isReached;
  private boolean hasExcludedEntries;

  /** How far the clock advanced when it passed the time. */
  private long forwardStepMillis;

  /** The last step before the boundary that set the clock back, or 0. */
  private long backwardStepMillis;

  private boolean hasEntriesSinceBackwardStep;

  /** Whether the clock ran through the time, and was then set back to before it. */
  private boolean isTimeRepeated;

  /** Whether an entry may be too late, and no frame's time has shown that it is not. */
  private boolean hasUndatedEntries;

  TimeBoundary(long timeMillis) {
    this.timeMillis = timeMillis;
  }

  @Override
  public boolean isReached() {
    return isReached;
  }

  @Override
  public @Nullable String findAmbiguity() {
    return ambiguity;
  }

  @Override
  public List<LogEntry> selectEntries(List<LogEntry> entries, long coveredMillis) {
    List<LogEntry> selected = new ArrayList<>();
    for (LogEntry entry : entries) {
      long previousMillis = clock.getMillis();
      long clockMillis = LoggedState.readClockMillis(entry);
      recordTime(previousMillis, clockMillis, clock.recordEntry(clockMillis));
      if (isReached) {
        hasExcludedEntries = true;
      } else {
        selected.add(entry);
        hasEntriesSinceBackwardStep = true;
        hasUndatedEntries |= !isWithinTolerance(LoggedState.readUpperBoundMillis(entry));
        if (isTimeRepeated) {
          reportAmbiguity("its clock was set back, and passed that time twice");
        }
      }
    }
    recordTime(clock.getMillis(), coveredMillis, clock.recordFrameEnd(coveredMillis));
    if (coveredMillis > 0 && isWithinTolerance(coveredMillis)) {
      hasUndatedEntries = false;
    } else if (isReached && hasUndatedEntries) {
      reportAmbiguity("its members' clocks disagreed, so its writes have no exact time");
    }
    return selected;
  }

  private boolean isWithinTolerance(long millis) {
    return millis <= timeMillis + AgreedTime.TOLERANCE_MILLIS;
  }

  @Override
  public void recordMissingEntries() {
    hasExcludedEntries = true;
  }

  private void recordTime(long previousMillis, long newMillis, long stepMillis) {
    if (stepMillis > 0) {
      recordBackwardStep(newMillis, stepMillis);
    }
    if (isReached || newMillis <= timeMillis) {
      return;
    }
    isReached = true;
    forwardStepMillis = newMillis - previousMillis;
    if (backwardStepMillis > 0
        && forwardStepMillis >= backwardStepMillis
        && hasEntriesSinceBackwardStep) {
      reportAmbiguity(
          "its clock was behind, and jumped from %s to %s"
              .formatted(Instant.ofEpochMilli(previousMillis), Instant.ofEpochMilli(newMillis)));
    }
  }

  private void recordBackwardStep(long newMillis, long stepMillis) {
    if (!isReached) {
      backwardStepMillis = stepMillis;
      hasEntriesSinceBackwardStep = false;
      return;
    }
    boolean revertsForwardStep = forwardStepMillis >= stepMillis;
    if (hasExcludedEntries && (revertsForwardStep || newMillis <= timeMillis)) {
      reportAmbiguity(
          "its clock passed that time, and was then set back from %s to %s"
              .formatted(
                  Instant.ofEpochMilli(newMillis + stepMillis), Instant.ofEpochMilli(newMillis)));
    } else if (newMillis <= timeMillis) {
      isReached = false;
      isTimeRepeated |= !revertsForwardStep;
    }
  }

  private void reportAmbiguity(String cause) {
    if (ambiguity == null) {
      ambiguity = cause;
    }
  }
}
