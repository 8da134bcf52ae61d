package io.rejoindb.server.balance;

import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.MemberAddress;
import io.rejoindb.consensus.model.Term;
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
 * its own. Once that has lasted for a warm-up time within one term and membership, every voter has
 * run for that long, and the leader makes its move of the {@link LeaderSpread} plan. The plan may
 * count on dead machines, so a leader that stays misplaced later moves without it.
 *
 * <p>A leader on a contended machine does not wait, and accepts a machine with more leaders.
 */
final class BalancePolicy {
  private static final long MIN_SETTLING_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int MAX_CHECKS_PER_SETTLING_TIME = 5;
  private static final int MAX_BACKOFF_EXPONENT = 4;

  /** The share of the difference between two machines that unplanned moves carry per check. */
  private static final double DAMPING_FACTOR = 0.25;

  /** A leader on a contended machine counts as this many elsewhere. */
  private static final int CONTENDED_WEIGHT = 3;

  /** A period in which no member of the group has been elected or has rejoined. */
  record StablePeriod(Term term, LogIndex membershipIndex) {}

  /** What a serving leader knows about its group; {@code candidates} are able to take over. */
  record LeaderState(
      StablePeriod period,
      List<MemberAddress> candidates,
      boolean isShortOfCpu,
      boolean isContended) {}

  private final GroupId group;
  private final MemberAddress self;
  private final long settlingNanos;
  private final RandomGenerator random;

  /** The period at the previous check, or null if the leader was not misplaced then. */
  private @Nullable StablePeriod misplacedPeriod;

  private long waitStartNanos;
  private int attemptCount;

  BalancePolicy(GroupId group, MemberAddress self, long warmUpNanos, RandomGenerator random) {
    this.group = group;
    this.self = self;
    this.settlingNanos = Math.max(MIN_SETTLING_NANOS, warmUpNanos);
    this.random = random;
  }

  /** Returns the nanoseconds until the next check. They are random, which spreads moves in time. */
  long drawCheckInterval() {
    long minimum = settlingNanos / MAX_CHECKS_PER_SETTLING_TIME;
    return random.nextLong(minimum, 2 * minimum);
  }

  /** Runs one check, and returns the member to hand over to now. */
  Optional<MemberAddress> chooseTarget(LeaderState state, LeaderSpread spread, long nowNanos) {
    MemberAddress leastLoaded =
        state.candidates().stream()
            .filter(candidate -> !candidate.address().host().equals(self.address().host()))
            .min(Comparator.comparingInt(member -> spread.countLeadersAt(member.address())))
            .orElse(self);
    int weight = state.isContended() ? CONTENDED_WEIGHT : 1;
    int difference =
        weight * spread.countLeadersAt(self.address())
            - spread.countLeadersAt(leastLoaded.address());
    if (difference < 2 || leastLoaded.equals(self)) {
      misplacedPeriod = null;
      return Optional.empty();
    }
    if (!state.period().equals(misplacedPeriod)) {
      misplacedPeriod = state.period();
      waitStartNanos = nowNanos;
      attemptCount = 0;
    }
    // A lack of CPU only delays the move, because too many leaders may be its cause.
    int exponent = Math.min(attemptCount + (state.isShortOfCpu() ? 1 : 0), MAX_BACKOFF_EXPONENT);
    long overdueNanos = nowNanos - waitStartNanos - (settlingNanos << exponent);
    if (overdueNanos < 0 && !(state.isContended() && attemptCount == 0)) {
      return Optional.empty();
    }
    Optional<MemberAddress> target =
        state.isContended()
            ? Optional.of(leastLoaded)
            : spread.findPlannedTarget(group, state.candidates());
    if (target.isEmpty()
        && overdueNanos >= settlingNanos
        && random.nextDouble()
            < DAMPING_FACTOR * difference / spread.countLeadersAt(self.address())) {
      target = Optional.of(leastLoaded);
    }
    if (target.isPresent()) {
      waitStartNanos = nowNanos;
      attemptCount++;
    }
    return target;
  }
}
