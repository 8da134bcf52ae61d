package io.rejoindb.consensus.reads;

import io.rejoindb.consensus.log.ReplicatedLog;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.Quorum;
import io.rejoindb.consensus.model.Seat;
import io.rejoindb.consensus.model.Timing;
import io.rejoindb.consensus.port.ReadCallback;
import io.rejoindb.consensus.replication.MajorityLatency;
import io.rejoindb.consensus.replication.Progress;
import io.rejoindb.consensus.replication.ProgressTable;
import io.rejoindb.consensus.state.Timers;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;

/**
 * Batched ReadIndex. A read joins the next round that starts, and is confirmed once a quorum has
 * answered a message of that round or a later one, which was necessarily sent after it arrived. A
 * round goes to the quickest quorum first, and to one more voter after each hedge delay.
 */
public final class ReadRounds {
  /** The hedge delay in majority latencies. The last voter of a quorum is slower than that. */
  private static final int HEDGE_FACTOR = 3;

  /** While rounds are paced, the hedge delays from one's end to one that shares no append. */
  private static final int PACED_GAP_FACTOR = 3;

  /** Pacing is suspended after this many paced rounds during which no further read arrived. */
  private static final int MAX_UNSHARED_ROUND_COUNT = 4;

  private record PendingRead(LogIndex readIndex, ReadCallback callback) {}

  private record PendingRound(long round, long startTime, List<PendingRead> reads) {}

  private static final Comparator<Progress> QUICKEST_FIRST =
      Comparator.comparing(Progress::isWitness)
          .thenComparing(Progress::isDeferred)
          .thenComparingLong(progress -> -progress.getConfirmedReadRound());

  private final Timers timers;
  private final Timing timing;
  private final ReplicatedLog log;
  private final ProgressTable followers;
  private final MajorityLatency majorityLatency;
  private final Deque<PendingRound> pendingRounds = new ArrayDeque<>();
  private List<PendingRead> waitingReads = new ArrayList<>();
  private long startedRound;
  private long lastStartTime = Timers.MIN_TIME;
  private LogIndex lastFlushedIndex = LogIndex.ZERO;
  private long lastAppendTime = Timers.MIN_TIME;
  private int unsharedRoundCount;

  public ReadRounds(Timers timers, ReplicatedLog log, ProgressTable followers) {
    this.timers = timers;
    this.timing = timers.getTiming();
    this.log = log;
    this.followers = followers;
    this.majorityLatency = new MajorityLatency(timing.hedgeDelay(), timing.heartbeatInterval());
  }

  public void add(LogIndex readIndex, ReadCallback callback) {
    if (hasReads()) {
      unsharedRoundCount = 0;
    }
    waitingReads.add(new PendingRead(readIndex, callback));
  }

  public void flush() {
    boolean isAppendDue = log.getLastIndex().isAfter(lastFlushedIndex);
    lastFlushedIndex = log.getLastIndex();
    if (isAppendDue) {
      lastAppendTime = timers.now();
    }
    if (!hasReads()) {
      return;
    }
    confirmRounds();
    if (!waitingReads.isEmpty() && isNextRoundDue(isAppendDue)) {
      if (isPaced()) {
        unsharedRoundCount++;
      }
      lastStartTime = timers.now();
      pendingRounds.addLast(new PendingRound(++startedRound, timers.now(), waitingReads));
      waitingReads = new ArrayList<>();
      requestLatestRound(0);
    }
    majorityLatency.recordProgress(
        startedRound,
        Quorum.findDataMajorityValue(followers.getMembership(), this::getConfirmedRound),
        timers.now());
    if (!pendingRounds.isEmpty()) {
      hedgeRound(pendingRounds.getFirst());
    }
  }

  public void rejectAll() {
    while (!pendingRounds.isEmpty()) {
      pendingRounds.removeFirst().reads().forEach(read -> read.callback().onRejected());
    }
    while (!waitingReads.isEmpty()) {
      waitingReads.removeLast().callback().onRejected();
    }
  }

  private boolean hasReads() {
    return !pendingRounds.isEmpty() || !waitingReads.isEmpty();
  }

  private void confirmRounds() {
    long confirmedRound =
        Quorum.findAgreedValue(followers.getMembership(), this::getConfirmedRound);
    while (!pendingRounds.isEmpty() && pendingRounds.getFirst().round() <= confirmedRound) {
      for (PendingRead read : pendingRounds.removeFirst().reads()) {
        read.callback().onConfirmed(read.readIndex());
      }
    }
  }

  /**
   * Rounds overlap freely while they take less than the least hedge delay. On a slower network the
   * reads of nearly a round trip share one, which bounds the packets of a group.
   *
   * <p>A paced round waits for an append that is sent anyway, up to a bounded interval.
   */
  private boolean isNextRoundDue(boolean isAppendDue) {
    if (!isPaced()) {
      return pendingRounds.isEmpty()
          || timers.now() - lastStartTime >= majorityLatency.getLatency() - timing.hedgeDelay();
    }
    long roundDuration = Math.max(timing.hedgeDelay(), majorityLatency.getLatency());
    long dueTime = lastStartTime + roundDuration + PACED_GAP_FACTOR * timing.hedgeDelay();
    if (isAppendDue || (pendingRounds.isEmpty() && timers.isDue(dueTime))) {
      return true;
    }
    if (pendingRounds.isEmpty()) {
      timers.schedulePass(dueTime);
    }
    return false;
  }

  /**
   * On a contended machine every message delays the writes of all groups. Below saturation, a group
   * without writes is not paced, since that would limit the rate of its clients. A client that
   * reads alone has nothing to share a round with.
   */
  private boolean isPaced() {
    boolean hasRecentWrite = !timers.isDue(lastAppendTime + timing.heartbeatInterval());
    return unsharedRoundCount < MAX_UNSHARED_ROUND_COUNT
        && (timers.isCpuSaturated() || (timers.isCpuContended() && hasRecentWrite));
  }

  private void hedgeRound(PendingRound oldest) {
    long delay = Math.max(timing.hedgeDelay(), HEDGE_FACTOR * majorityLatency.getLatency());
    long hedgeCount = (timers.now() - oldest.startTime()) / delay;
    if (hedgeCount > 0) {
      requestLatestRound(hedgeCount);
    }
    if (hedgeCount < followers.getAll().size()) {
      timers.schedulePass(oldest.startTime() + (hedgeCount + 1) * delay);
    }
  }

  /** Asks a quorum and {@code extraCount} more voters; every live process if there are too few. */
  private void requestLatestRound(long extraCount) {
    List<Progress> voters = followers.listResponsiveVoters();
    long otherVoterCount = Quorum.getSize(followers.getMembership()) - 1 + extraCount;
    if (otherVoterCount <= voters.size()) {
      voters.sort(QUICKEST_FIRST);
      for (int i = 0; i < otherVoterCount; i++) {
        voters.get(i).requestReadRound(startedRound);
      }
    } else {
      followers.getAll().stream()
          .filter(Progress::isAlive)
          .forEach(progress -> progress.requestReadRound(startedRound));
    }
  }

  private long getConfirmedRound(Seat seat) {
    if (followers.isSelf(seat)) {
      return startedRound;
    }
    Progress holder = followers.findHolder(seat);
    return holder == null ? 0 : holder.getConfirmedReadRound();
  }
}
