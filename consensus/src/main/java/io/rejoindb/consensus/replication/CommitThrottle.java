package io.rejoindb.consensus.replication;

import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.Membership;
import io.rejoindb.consensus.model.Quorum;
import io.rejoindb.consensus.model.Role;
import io.rejoindb.consensus.model.Timing;
import io.rejoindb.consensus.state.Timers;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Delays commits while a voter outside the quickest quorum lags by more than {@code
 * maxLagByteCount}. The host bounds its uncommitted proposals, so that slows its clients.
 *
 * <p>Commits also follow a learner, which could otherwise never catch up with a saturating load.
 * While the group has a spare voter, they at first follow only a fast one.
 *
 * <p>The log is accounted in ranges of consecutive entries, and only the last entry of a range is
 * ever delayed. Ranges always commit at the minimum rate of {@link LagCredit}, so a lighter load
 * waits for no follower outside the quorum.
 */
public final class CommitThrottle {
  private static final int RANGES_PER_MAX_LAG = 256;

  /** The unused part of the minimum rate accumulates for this long, to cover uneven load. */
  private static final long MAX_BURST_DURATION = Duration.ofMillis(500).toNanos();

  /** How many warm-up times a learner may lag before commits follow it down to the minimum rate. */
  private static final int LEARNER_GRACE_WARM_UP_COUNT = 3;

  /** Until then, they follow it only at this multiple of the minimum rate: 64 MiB/s by default. */
  private static final int FAST_LEARNER_RATE_FACTOR = 8;

  private record EntryRange(LogIndex lastIndex, long byteCount) {}

  private final Timers timers;
  private final Timing timing;
  private final ProgressTable followers;
  private final long maxLagByteCount;
  private final Deque<EntryRange> uncommittedRanges = new ArrayDeque<>();

  /** The committed ranges after {@link #minMatchIndex}. */
  private final Deque<EntryRange> recentRanges = new ArrayDeque<>();

  private long recentByteCount;
  private long openRangeByteCount;

  /** A follower that lacks this index lags by more than {@link #maxLagByteCount}. */
  private LogIndex minMatchIndex = LogIndex.ZERO;

  /** When the next range commits at the latest. */
  private long commitDeadline = Timers.MIN_TIME;

  /** From the loss of the last spare voter until all data members vote again. */
  private boolean awaitsLearners;

  public CommitThrottle(Timers timers, ProgressTable followers) {
    this.timers = timers;
    this.timing = timers.getTiming();
    this.followers = followers;
    this.maxLagByteCount = timing.maxLagByteCount();
  }

  public void recordProposal(LogEntry entry) {
    openRangeByteCount += entry.estimateByteCount();
    if (openRangeByteCount >= maxLagByteCount / RANGES_PER_MAX_LAG) {
      uncommittedRanges.addLast(new EntryRange(entry.index(), openRangeByteCount));
      openRangeByteCount = 0;
    }
  }

  /** Returns up to where the leader commits now, given that a quorum holds {@code agreedIndex}. */
  public LogIndex releaseEntries(LogIndex agreedIndex) {
    while (!uncommittedRanges.isEmpty()
        && agreedIndex.isAtLeast(uncommittedRanges.getFirst().lastIndex())) {
      if (followers.getAll().stream().anyMatch(this::needsDelay) && !timers.isDue(commitDeadline)) {
        timers.schedulePass(commitDeadline);
        return uncommittedRanges.getFirst().lastIndex().previous();
      }
      recordCommit(uncommittedRanges.removeFirst());
    }
    return agreedIndex;
  }

  private boolean needsDelay(Progress progress) {
    return progress.getLagCredit().isExhausted(getMinRateFactor(progress))
        && exceedsMaxLag(progress)
        && progress.isResponsive()
        && !progress.isProbing()
        && !progress.isWitness();
  }

  private boolean exceedsMaxLag(Progress progress) {
    return minMatchIndex.isAfter(progress.getMatchIndex())
        || (followers.getRole(progress) != Role.VOTER && !progress.isCaughtUp());
  }

  /** Returns the multiple of the minimum rate that a follower needs for commits to follow it. */
  private int getMinRateFactor(Progress progress) {
    long graceEndTime = progress.getStartTime() + LEARNER_GRACE_WARM_UP_COUNT * timing.warmUpTime();
    return awaitsLearners || followers.getRole(progress) == Role.VOTER || timers.isDue(graceEndTime)
        ? 1
        : FAST_LEARNER_RATE_FACTOR;
  }

  private void updateAwaitsLearners() {
    Membership membership = followers.getMembership();
    long voterCount =
        1 + followers.listResponsiveVoters().stream().filter(voter -> !voter.isWitness()).count();
    awaitsLearners =
        voterCount <= Quorum.getDataMajority(membership)
            || (awaitsLearners && voterCount < membership.countSeats(seat -> !seat.isWitness()));
  }

  private void recordCommit(EntryRange range) {
    updateAwaitsLearners();
    long now = timers.now();
    commitDeadline =
        Math.clamp(commitDeadline, now - MAX_BURST_DURATION, now)
            + LagCredit.getDurationAtMinRate(timing, range.byteCount());
    recentRanges.addLast(range);
    recentByteCount += range.byteCount();
    while (recentByteCount - recentRanges.getFirst().byteCount() > maxLagByteCount) {
      EntryRange oldest = recentRanges.removeFirst();
      recentByteCount -= oldest.byteCount();
      minMatchIndex = oldest.lastIndex();
    }
    for (Progress progress : followers.getAll()) {
      if (exceedsMaxLag(progress)) {
        progress.getLagCredit().recordCommit(range.byteCount(), getMinRateFactor(progress));
      } else {
        progress.getLagCredit().recordLagWithinMax();
      }
    }
  }
}
