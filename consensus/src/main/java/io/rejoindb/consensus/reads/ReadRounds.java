package io.rejoindb.consensus.reads;

import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.Quorum;
import io.rejoindb.consensus.model.Seat;
import io.rejoindb.consensus.port.ReadCallback;
import io.rejoindb.consensus.replication.Progress;
import io.rejoindb.consensus.replication.ProgressTable;
import io.rejoindb.consensus.state.ReplicaContext;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;

/**
 * Batched ReadIndex. The reads of one pass share a round, and are confirmed once a quorum has
 * answered a message of that round or a later one, which was necessarily sent after they arrived. A
 * round goes to the quickest quorum first, and to every voter if that is slow.
 */
public final class ReadRounds {
  private record PendingRead(
      long round, long requestTime, LogIndex readIndex, ReadCallback callback) {}

  private static final Comparator<Progress> QUICKEST_FIRST =
      Comparator.comparing(Progress::isWitness)
          .thenComparingLong(progress -> -progress.getConfirmedReadRound());

  private final ReplicaContext context;
  private final ProgressTable followers;
  private final Deque<PendingRead> pendingReads = new ArrayDeque<>();
  private long startedRound;
  private long hedgedRound;

  public ReadRounds(ReplicaContext context, ProgressTable followers) {
    this.context = context;
    this.followers = followers;
  }

  public void add(LogIndex readIndex, ReadCallback callback) {
    pendingReads.addLast(
        new PendingRead(startedRound + 1, context.timers.now(), readIndex, callback));
  }

  public void flush() {
    if (pendingReads.isEmpty()) {
      return;
    }
    long confirmedRound =
        Quorum.findAgreedValue(followers.getMembership(), this::getConfirmedRound);
    while (!pendingReads.isEmpty() && pendingReads.getFirst().round() <= confirmedRound) {
      PendingRead read = pendingReads.removeFirst();
      read.callback().onConfirmed(read.readIndex());
    }
    if (!pendingReads.isEmpty() && pendingReads.getLast().round() > startedRound) {
      startRound();
    }
    if (!pendingReads.isEmpty()
        && hedgedRound < startedRound
        && context.timers.isPassDue(
            pendingReads.getFirst().requestTime() + context.timing.hedgeDelay())) {
      hedgedRound = startedRound;
      followers.getAll().stream()
          .filter(Progress::isAlive)
          .forEach(progress -> progress.requestReadRound(hedgedRound));
    }
  }

  /** Repeats the last round for voters that have connected or come back since it was hedged. */
  public void review() {
    if (!pendingReads.isEmpty() && hedgedRound == startedRound) {
      followers.getAll().forEach(progress -> progress.requestReadRound(hedgedRound));
    }
  }

  public void rejectAll() {
    while (!pendingReads.isEmpty()) {
      pendingReads.removeFirst().callback().onRejected();
    }
  }

  private void startRound() {
    startedRound++;
    List<Progress> voters = followers.listResponsiveVoters();
    voters.sort(QUICKEST_FIRST);
    int otherVoterCount = Math.min(voters.size(), Quorum.getSize(followers.getMembership()) - 1);
    voters.subList(0, otherVoterCount).forEach(voter -> voter.requestReadRound(startedRound));
  }

  private long getConfirmedRound(Seat seat) {
    if (followers.isSelf(seat)) {
      return startedRound;
    }
    Progress holder = followers.findHolder(seat);
    return holder == null ? 0 : holder.getConfirmedReadRound();
  }
}
