package io.rejoindb.consensus.log;

import static io.rejoindb.consensus.model.Invariants.checkInvariant;

import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.port.ReplicaStorage;
import io.rejoindb.consensus.state.ReplicaState;
import io.rejoindb.consensus.state.Timers;
import java.util.List;

/**
 * Feeds the state machine with committed entries. A follower waits until they are on its volume. A
 * leader does not, so that no request waits for its disk.
 */
public final class LogApplier {
  private static final int MAX_BATCH_BYTE_COUNT = 2 << 20;
  private static final int MAX_PENDING_BATCH_COUNT = 8;

  // These bound what a follower holds in memory, and must apply before it can serve as a leader.
  private static final int MAX_DEFERRED_ENTRY_COUNT = 16;
  private static final int MAX_DEFERRED_BYTE_COUNT = 256 << 10;

  private final ReplicaState state;
  private final Timers timers;
  private final ReplicaStorage storage;
  private final ReplicatedLog log;
  private LogIndex submittedIndex;
  private LogIndex appliedIndex;
  private int pendingBatchCount;
  private long lastProgressTime;
  private boolean reading;
  private long installCount;

  // A round ends once everything that was applicable at its start has been applied.
  private LogIndex roundEndIndex = LogIndex.ZERO;
  private long roundStartTime = Timers.NEVER;
  private long lastRoundDuration;

  public LogApplier(
      ReplicaState state,
      Timers timers,
      ReplicaStorage storage,
      ReplicatedLog log,
      LogIndex appliedIndex) {
    this.state = state;
    this.timers = timers;
    this.storage = storage;
    this.log = log;
    this.submittedIndex = appliedIndex;
    this.appliedIndex = appliedIndex;
  }

  public LogIndex getSubmittedIndex() {
    return submittedIndex;
  }

  public LogIndex getAppliedIndex() {
    return appliedIndex;
  }

  /** Returns whether the state machine is so far behind that entries come from the volume. */
  public boolean isLagging() {
    return reading || pendingBatchCount == MAX_PENDING_BATCH_COUNT;
  }

  /**
   * Returns since when the state machine has had work and finished none, or {@link Timers#NEVER}.
   */
  public long getBusySinceTime() {
    return pendingBatchCount == 0 ? Timers.NEVER : lastProgressTime;
  }

  /**
   * Returns for about how long entries wait to be applied. It is called in every tick. A leader's
   * own entries do not count, since their load would delay a successor too.
   */
  public long measureBacklogAge() {
    LogIndex lastIndex = getLastApplicableIndex();
    if (appliedIndex.isAtLeast(lastIndex) || hasAppliedOwnEntry()) {
      roundStartTime = Timers.NEVER;
      return 0;
    }
    long now = timers.now();
    if (roundStartTime == Timers.NEVER || appliedIndex.isAtLeast(roundEndIndex)) {
      lastRoundDuration = roundStartTime == Timers.NEVER ? 0 : now - roundStartTime;
      roundStartTime = now;
      roundEndIndex = lastIndex;
    }
    return Math.max(lastRoundDuration, now - roundStartTime);
  }

  private boolean hasAppliedOwnEntry() {
    return log.contains(new LogPosition(state.getTerm(), appliedIndex)) && state.isLeader();
  }

  /** Continues after {@code index}, which an image that is being installed has applied. */
  public void restartAfter(LogIndex index) {
    installCount++;
    submittedIndex = index;
    appliedIndex = index;
  }

  /** Like {@link #flush}, but only once enough entries are due to share the thread wake-ups. */
  public void flushFullBatch() {
    if (getLastApplicableIndex().value() - submittedIndex.value() >= MAX_DEFERRED_ENTRY_COUNT
        || log.getCachedByteCount() >= MAX_DEFERRED_BYTE_COUNT) {
      flush();
    }
  }

  /** Submits the entries that are due, as far as the state machine keeps up. */
  public void flush() {
    LogIndex lastIndex = getLastApplicableIndex();
    while (!isLagging() && lastIndex.isAfter(submittedIndex)) {
      List<LogEntry> entries =
          log.getCachedEntries(submittedIndex.next(), lastIndex, MAX_BATCH_BYTE_COUNT);
      if (entries.isEmpty()) {
        readBatch(lastIndex);
      } else {
        submitBatch(entries);
      }
    }
  }

  private LogIndex getLastApplicableIndex() {
    if (!log.hasStore()) {
      return submittedIndex;
    }
    // Only a leader has no truncation pending, and so a volume whose log is a prefix of its own.
    boolean mayPrecedeSync = state.isLeader() && !log.isCacheFull();
    return mayPrecedeSync ? log.getCommitIndex() : log.getCommitIndex().min(log.getDurableIndex());
  }

  private void readBatch(LogIndex lastIndex) {
    reading = true;
    long startInstallCount = installCount;
    log.readEntries(
        submittedIndex.next(),
        lastIndex,
        MAX_BATCH_BYTE_COUNT,
        entries -> {
          reading = false;
          if (installCount == startInstallCount && log.hasStore() && !entries.isEmpty()) {
            submitBatch(entries);
          }
        });
  }

  private void submitBatch(List<LogEntry> entries) {
    checkInvariant(
        entries.getFirst().index().equals(submittedIndex.next()),
        "entries are applied in order",
        entries.getFirst());
    LogIndex lastIndex = entries.getLast().index();
    long startInstallCount = installCount;
    submittedIndex = lastIndex;
    if (pendingBatchCount++ == 0) {
      lastProgressTime = timers.now();
    }
    storage.applyEntries(
        entries,
        () -> {
          pendingBatchCount--;
          lastProgressTime = timers.now();
          if (installCount == startInstallCount) {
            appliedIndex = lastIndex;
          }
        });
  }
}
