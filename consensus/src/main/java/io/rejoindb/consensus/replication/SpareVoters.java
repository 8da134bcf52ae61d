package io.rejoindb.consensus.replication;

import io.rejoindb.consensus.log.ReplicatedLog;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.Quorum;
import io.rejoindb.consensus.state.Timers;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Experiment: voters that the quorum does not need get their entries in batches. */
public final class SpareVoters {
  private final Timers timers;
  private final ReplicatedLog log;
  private final ProgressTable followers;
  private final Variant variant = new Variant();
  private List<Progress> spares = List.of();
  private LogIndex awaitedIndex = LogIndex.ZERO;
  private long awaitedSinceTime;
  private long releaseTime;

  public SpareVoters(Timers timers, ReplicatedLog log, ProgressTable followers) {
    this.timers = timers;
    this.log = log;
    this.followers = followers;
  }

  public void tick(@Nullable Progress standby) {
    List<Progress> voters = followers.listResponsiveVoters();
    voters.removeIf(voter -> voter.isWitness() || voter.isProbing());
    int count =
        variant.getDigit(0) == 0
            ? 0
            : voters.size() + variant.getDigit(0) - Quorum.getSize(followers.getMembership());
    voters.remove(standby);
    voters.sort(Comparator.comparing(voter -> !spares.contains(voter)));
    spares.forEach(spare -> spare.deferred = false);
    spares = List.copyOf(voters.subList(0, Math.clamp(count, 0, voters.size())));
  }

  public void flush(long hedgeDelay) {
    boolean isDue = isCommitLate(hedgeDelay) || timers.isDue(releaseTime);
    if (isDue) {
      releaseTime = timers.now() + timers.getTiming().heartbeatInterval();
    }
    spares.forEach(spare -> spare.deferred = !isDue);
  }

  private boolean isCommitLate(long hedgeDelay) {
    if (spares.isEmpty() || log.getCommitIndex().equals(log.getLastIndex())) {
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
