package io.rejoindb.consensus.replication;

import io.rejoindb.consensus.log.ReplicatedLog;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.Quorum;
import io.rejoindb.consensus.state.Timers;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Thrifty replication: one data voter that the quorum does not need gets its entries in batches,
 * which saves most of its wake-ups and syncs. It gets them at once when a commit is late.
 */
public final class SpareVoter {
  private static final int MAX_BATCH_ENTRY_COUNT = 16;
  private static final int MAX_BATCH_BYTE_COUNT = 64 << 10;

  private final Timers timers;
  private final ReplicatedLog log;
  private final ProgressTable followers;
  private final boolean isEnabled = System.getenv("X_THRIFTY") != null;
  private @Nullable Progress spare;
  private LogIndex checkedIndex = LogIndex.ZERO;
  private LogIndex awaitedIndex = LogIndex.ZERO;
  private long awaitedSinceTime;

  public SpareVoter(Timers timers, ReplicatedLog log, ProgressTable followers) {
    this.timers = timers;
    this.log = log;
    this.followers = followers;
  }

  /** Chooses the slowest voter other than {@code standby}, if the other data voters are a quorum. */
  public void tick(@Nullable Progress standby) {
    List<Progress> voters = followers.listResponsiveVoters();
    voters.removeIf(voter -> voter.isWitness() || voter.isProbing());
    Progress chosen = null;
    if (isEnabled && voters.size() >= Quorum.getSize(followers.getMembership())) {
      voters.remove(standby);
      chosen = voters.contains(spare) ? spare : null;
      for (Progress voter : voters) {
        if (chosen == null || chosen.getMatchIndex().isAfter(voter.getMatchIndex())) {
          chosen = voter;
        }
      }
    }
    if (spare != null) {
      spare.setDeferred(false);
    }
    spare = chosen;
    if (chosen != null) {
      chosen.setDeferred(true);
    }
  }

  /** Has the batch sent in this pass if it is full, or a commit has waited for {@code hedgeDelay}. */
  public void flush(long hedgeDelay) {
    LogIndex lastIndex = log.getLastIndex();
    if (spare == null || spare.getNextIndex().isAfter(lastIndex)) {
      return;
    }
    if (isCommitLate(hedgeDelay) || (!lastIndex.equals(checkedIndex) && isBatchFull(spare))) {
      spare.requestMessage();
    }
    checkedIndex = lastIndex;
  }

  private boolean isBatchFull(Progress voter) {
    List<LogEntry> batch =
        log.getCachedEntries(voter.getNextIndex(), log.getLastIndex(), MAX_BATCH_BYTE_COUNT);
    return batch.isEmpty()
        || batch.size() >= MAX_BATCH_ENTRY_COUNT
        || log.getLastIndex().isAfter(batch.getLast().index());
  }

  private boolean isCommitLate(long hedgeDelay) {
    if (log.getCommitIndex().equals(log.getLastIndex())) {
      return false;
    }
    if (log.getCommitIndex().isAtLeast(awaitedIndex)) {
      awaitedIndex = log.getLastIndex();
      awaitedSinceTime = timers.now();
    }
    if (timers.isDue(awaitedSinceTime + hedgeDelay)) {
      return true;
    }
    timers.schedulePass(awaitedSinceTime + hedgeDelay);
    return false;
  }
}
