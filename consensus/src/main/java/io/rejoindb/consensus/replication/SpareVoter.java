package io.rejoindb.consensus.replication;

import io.rejoindb.consensus.log.ReplicatedLog;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.Quorum;
import io.rejoindb.consensus.state.Timers;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Thrifty replication. While the group's disks are congested, one data voter that the quorum does
 * not need gets its entries once per heartbeat interval, which saves most of its syncs. It gets
 * them at once when a commit is late. Otherwise it is worth more as a hedge against one slow
 * follower.
 */
public final class SpareVoter {
  /** A commit is late after this many majority latencies. The witness is asked after two. */
  private static final int LATE_COMMIT_FACTOR = 3;

  private final Timers timers;
  private final ReplicatedLog log;
  private final ProgressTable followers;
  private final BooleanSupplier areDisksCongested;
  private @Nullable Progress spare;
  private long batchDueTime = Timers.MIN_TIME;
  private LogIndex awaitedIndex = LogIndex.ZERO;
  private long awaitedSinceTime;

  public SpareVoter(
      Timers timers,
      ReplicatedLog log,
      ProgressTable followers,
      BooleanSupplier areDisksCongested) {
    this.timers = timers;
    this.log = log;
    this.followers = followers;
    this.areDisksCongested = areDisksCongested;
  }

  /** Chooses the spare. The {@code standby} must be able to win an election, so it is never one. */
  public void tick(@Nullable Progress standby) {
    if (spare != null) {
      spare.setDeferred(false);
    }
    spare = areDisksCongested.getAsBoolean() ? chooseSpare(standby) : null;
  }

  private @Nullable Progress chooseSpare(@Nullable Progress standby) {
    List<Progress> voters = followers.listResponsiveVoters();
    voters.removeIf(voter -> voter.isWitness() || voter.isProbing() || !voter.isCaughtUp());
    if (voters.size() < Quorum.getSize(followers.getMembership())) {
      return null;
    }
    voters.remove(standby);
    // Another voter trails the spare only if it has delayed a commit.
    return voters.stream()
        .min(
            Comparator.comparing(Progress::getMatchIndex)
                .thenComparing(voter -> !voter.equals(spare)))
        .orElse(null);
  }

  /** Decides whether this pass sends the spare its entries. */
  public void flush(long majorityLatency, boolean isHandoverActive) {
    if (spare == null) {
      return;
    }
    long dueTime = Math.min(batchDueTime, findCommitDeadline(majorityLatency));
    boolean isDeferred = !isHandoverActive && !timers.isDue(dueTime);
    spare.setDeferred(isDeferred);
    if (!spare.wasSent(log.getLastIndex())) {
      if (isDeferred) {
        timers.schedulePass(dueTime);
      } else {
        batchDueTime = timers.now() + timers.getTiming().heartbeatInterval();
      }
    }
  }

  private long findCommitDeadline(long majorityLatency) {
    if (log.getCommitIndex().isAtLeast(awaitedIndex)) {
      awaitedIndex = log.getLastIndex();
      awaitedSinceTime = timers.now();
    }
    return log.getCommitIndex().isAtLeast(awaitedIndex)
        ? Timers.NEVER
        : awaitedSinceTime + LATE_COMMIT_FACTOR * majorityLatency;
  }
}
