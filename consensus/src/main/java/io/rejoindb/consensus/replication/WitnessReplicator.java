package io.rejoindb.consensus.replication;

import io.rejoindb.consensus.log.ReplicatedLog;
import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.Membership;
import io.rejoindb.consensus.model.MembershipEntry;
import io.rejoindb.consensus.model.Quorum;
import io.rejoindb.consensus.model.Timing;
import io.rejoindb.consensus.state.Messenger;
import io.rejoindb.consensus.state.ReplicaState;
import io.rejoindb.consensus.state.Timers;

/**
 * Sends positions to the witnesses: with each heartbeat, and promptly only when a commit is waiting
 * for a slow data voter. A position is always of the leader's term and held by a majority of the
 * data seats, so that a witness never blocks an election for an entry that could be lost.
 */
public final class WitnessReplicator {
  private final ReplicaState state;
  private final Timers timers;
  private final Messenger messenger;
  private final Timing timing;
  private final ReplicatedLog log;
  private final ProgressTable followers;
  private final MajorityLatency majorityLatency;
  private LogIndex promptlySentIndex = LogIndex.ZERO;
  private LogIndex awaitedIndex = LogIndex.ZERO;
  private long awaitedSinceTime;

  public WitnessReplicator(
      ReplicaState state,
      Timers timers,
      Messenger messenger,
      ReplicatedLog log,
      ProgressTable followers) {
    this.state = state;
    this.timers = timers;
    this.messenger = messenger;
    this.timing = timers.getTiming();
    this.log = log;
    this.followers = followers;
    this.majorityLatency = new MajorityLatency(timing.hedgeDelay(), timing.heartbeatInterval());
  }

  /** Returns how long a majority of the data seats usually takes to acknowledge an entry. */
  public long getMajorityLatency() {
    return majorityLatency.getLatency();
  }

  public void flush() {
    Membership membership = followers.getMembership();
    LogIndex heldIndex =
        log.getCommitIndex()
            .max(new LogIndex(Quorum.findDataMajorityValue(membership, followers::getMatchValue)));
    majorityLatency.recordProgress(log.getLastIndex().value(), heldIndex.value(), timers.now());
    boolean urgent =
        heldIndex.isAfter(log.getCommitIndex().max(promptlySentIndex))
            && checkCommitDeadline(membership, heldIndex);
    if (urgent) {
      promptlySentIndex = heldIndex;
    }
    for (Progress progress : followers.getAll()) {
      if (progress.isWitness() && (progress.takeMessageDue() || (urgent && progress.isAlive()))) {
        sendUpdate(progress, log.getPosition(heldIndex));
      }
    }
  }

  /** Returns whether the commit of {@code heldIndex} is overdue, or schedules a pass for then. */
  private boolean checkCommitDeadline(Membership membership, LogIndex heldIndex) {
    if (log.getCommitIndex().isAtLeast(awaitedIndex)) {
      awaitedIndex = heldIndex;
      awaitedSinceTime = timers.now();
    }
    // The witness needs about as long as the majority did, so asking it earlier gains little.
    long hedgeDelay = Math.max(timing.hedgeDelay(), majorityLatency.getLatency());
    // The data voters cannot commit it soon if too few have even the last entry that needed a
    // witness.
    boolean overdue =
        !Quorum.isReached(
                membership,
                seat ->
                    !seat.isWitness()
                        && followers.isResponsive(seat)
                        && followers.getMatchValue(seat) >= promptlySentIndex.value())
            || timers.isDue(awaitedSinceTime + hedgeDelay);
    if (!overdue) {
      timers.schedulePass(awaitedSinceTime + hedgeDelay);
    }
    return overdue;
  }

  private void sendUpdate(Progress witness, LogPosition held) {
    long readRound = witness.getRequestedReadRound();
    MembershipEntry membership = log.findMembershipAt(held.index());
    if (membership == null || !held.term().equals(state.getTerm())) {
      messenger.send(
          witness.getPeer(),
          new Message.WitnessUpdate(null, null, LogIndex.ZERO, null, readRound, null));
      return;
    }
    MembershipEntry committed = log.findCommittedMembership();
    boolean holdsMembership = witness.getMatchIndex().isAtLeast(membership.index());
    boolean holdsCommitted =
        committed == null || witness.getCommitIndex().isAtLeast(committed.index());
    messenger.send(
        witness.getPeer(),
        new Message.WitnessUpdate(
            held,
            holdsMembership ? null : membership,
            log.getCommitIndex(),
            holdsCommitted ? null : committed,
            readRound,
            // An earlier build cannot open a witness volume that has stored a lineage.
            log.getFormat().isAtLeast(GroupFormat.V6)
                ? log.getPrefix(held.index()).abbreviate().lineage()
                : null));
  }
}
