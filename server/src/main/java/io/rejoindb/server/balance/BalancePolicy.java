package io.rejoindb.server.balance;

import io.rejoindb.consensus.leader.RestartOrder;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.MemberAddress;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.consensus.model.Timing;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether and when one leader moves. It has no clock or thread of its own.
 *
 * <p>A leader is <em>misplaced</em> if a candidate's machine has at least two leaders fewer than
 * its own. It then names its target in the {@link LeaderSpread} plan as the standby, and moves once
 * that has had a warm-up time within one term and membership. The plan may count on dead machines,
 * so a leader that stays misplaced later moves without it. No leader moves during a rolling
 * restart.
 */
final class BalancePolicy {
  private static final long MIN_SETTLING_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int MAX_CHECKS_PER_SETTLING_TIME = 5;
  private static final int MAX_BACKOFF_EXPONENT = 4;

  /** The share of the difference between two machines that unplanned moves carry per check. */
  private static final double DAMPING_FACTOR = 0.25;

  /** A period in which no member of the group has been elected or has rejoined. */
  record StablePeriod(Term term, LogIndex membershipIndex) {}

  /** The member to name as the standby, and whether to hand over to it now. */
  record Move(MemberAddress target, boolean isDue) {}

  private final GroupId group;
  private final MemberAddress self;
  private final long settlingNanos;
  private final RandomGenerator random;
  private final RollDetector rollDetector;

  /** The period at the previous check, or null if the leader was not misplaced then. */
  private @Nullable StablePeriod misplacedPeriod;

  private long waitStartNanos;
  private int attemptCount;

  BalancePolicy(GroupId group, MemberAddress self, Timing timing, RandomGenerator random) {
    this.group = group;
    this.self = self;
    this.settlingNanos = Math.max(MIN_SETTLING_NANOS, timing.warmUpTime());
    this.rollDetector = new RollDetector(RestartOrder.getMaxPause(timing));
    this.random = random;
  }

  /** Returns the nanoseconds until the next check. They are random, which spreads moves in time. */
  long drawCheckInterval() {
    long minimum = settlingNanos / MAX_CHECKS_PER_SETTLING_TIME;
    return random.nextLong(minimum, 2 * minimum);
  }

  /**
   * Runs one check.
   *
   * @param candidates the members that may take over; empty on a follower
   */
  Optional<Move> chooseMove(
      StablePeriod period, List<MemberAddress> candidates, LeaderSpread spread, long nowNanos) {
    rollDetector.recordSpread(spread, nowNanos);
    MemberAddress leastLoaded =
        candidates.stream()
            .filter(candidate -> !candidate.address().host().equals(self.address().host()))
            .min(Comparator.comparingInt(member -> spread.countLeadersAt(member.address())))
            .orElse(self);
    if (rollDetector.isRollInProgress() || !spread.isImprovedBy(self, leastLoaded)) {
      misplacedPeriod = null;
      return Optional.empty();
    }
    if (!period.equals(misplacedPeriod)) {
      misplacedPeriod = period;
      waitStartNanos = nowNanos;
      attemptCount = 0;
    }
    long overdueNanos =
        nowNanos - waitStartNanos - (settlingNanos << Math.min(attemptCount, MAX_BACKOFF_EXPONENT));
    Optional<MemberAddress> planned = spread.findPlannedTarget(group, candidates);
    double surplusShare =
        1
            - (double) spread.countLeadersAt(leastLoaded.address())
                / spread.countLeadersAt(self.address());
    boolean isDue =
        planned.isPresent()
            ? overdueNanos >= 0
            : overdueNanos >= settlingNanos && random.nextDouble() < DAMPING_FACTOR * surplusShare;
    if (isDue) {
      waitStartNanos = nowNanos;
      attemptCount++;
    }
    return Optional.of(new Move(planned.orElse(leastLoaded), isDue));
  }
}
