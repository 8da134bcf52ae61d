package io.rejoindb.consensus.replication;

import io.rejoindb.consensus.log.ReplicatedLog;
import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.Membership;
import io.rejoindb.consensus.model.MembershipEntry;
import io.rejoindb.consensus.model.Quorum;
import io.rejoindb.consensus.state.ReplicaContext;

/**
 * Sends positions to the witnesses: with each heartbeat, and promptly only when a commit is waiting
 * for a slow data voter. A position is always of the leader's term and held by a majority of the
 * data seats, so that a witness never blocks an election for an entry that could be lost.
 */
public final class WitnessReplicator {
  private final ReplicaContext context;
  private final ReplicatedLog log;
  private final ProgressTable followers;
  private final MajorityLatency majorityLatency;
  private LogIndex promptlySentIndex = LogIndex.ZERO;
  private LogIndex awaitedIndex = LogIndex.ZERO;
  private long awaitedSinceTime;

  public WitnessReplicator(ReplicaContext context, ReplicatedLog log, ProgressTable followers) {
    this.context = context;
    this.log = log;
    this.followers = followers;
    this.majorityLatency =
        new MajorityLatency(context.timing.hedgeDelay(), context.timing.heartbeatInterval());
  }

  public void flush() {
    Membership membership = followers.getMembership();
    LogIndex heldIndex =
        log.getCommitIndex()
            .max(new LogIndex(Quorum.findDataMajorityValue(membership, followers::getMatchValue)));
    majorityLatency.recordProgress(
        log.getLastIndex().value(), heldIndex.value(), context.timers.now());
    boolean urgent =
        heldIndex.isAfter(log.getCommitIndex().max(promptlySentIndex))
            && isCommitOverdue(membership, heldIndex);
    if (urgent) {
      promptlySentIndex = heldIndex;
    }
    for (Progress progress : followers.getAll()) {
      if (progress.isWitness() && (progress.takeMessageDue() || (urgent && progress.isAlive()))) {
        sendUpdate(progress, log.getPosition(heldIndex));
      }
    }
  }

  private boolean isCommitOverdue(Membership membership, LogIndex heldIndex) {
    if (log.getCommitIndex().isAtLeast(awaitedIndex)) {
      awaitedIndex = heldIndex;
      awaitedSinceTime = context.timers.now();
    }
    // The witness needs about as long as the majority did, so asking it earlier gains little.
    long hedgeDelay = Math.max(context.timing.hedgeDelay(), majorityLatency.getLatency());
    // The data voters cannot commit it soon if too few have even the last entry that needed a
    // witness.
    return !Quorum.isReached(
            membership,
            seat ->
                !seat.isWitness()
                    && followers.isResponsive(seat)
                    && followers.getMatchValue(seat) >= promptlySentIndex.value())
        || context.timers.isPassDue(awaitedSinceTime + hedgeDelay);
  }

  private void sendUpdate(Progress witness, LogPosition held) {
    long readRound = witness.getRequestedReadRound();
    MembershipEntry membership = log.findMembershipAt(held.index());
    if (membership == null || !held.term().equals(context.getTerm())) {
      context.send(
          witness.getPeer(), new Message.WitnessUpdate(null, null, LogIndex.ZERO, null, readRound));
      return;
    }
    MembershipEntry committed = log.findCommittedMembership();
    boolean holdsMembership = witness.getMatchIndex().isAtLeast(membership.index());
    boolean holdsCommitted =
        committed == null || witness.getCommitIndex().isAtLeast(committed.index());
    context.send(
        witness.getPeer(),
        new Message.WitnessUpdate(
            held,
            holdsMembership ? null : membership,
            log.getCommitIndex(),
            holdsCommitted ? null : committed,
            readRound));
  }
}
