package io.rejoindb.consensus.leader;

import io.rejoindb.consensus.log.ReplicatedLog;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Membership;
import io.rejoindb.consensus.model.Quorum;
import io.rejoindb.consensus.model.Report;
import io.rejoindb.consensus.model.Seat;
import io.rejoindb.consensus.replication.Progress;
import io.rejoindb.consensus.replication.ProgressTable;
import io.rejoindb.consensus.state.ReplicaState;
import io.rejoindb.consensus.state.Timer;
import io.rejoindb.consensus.state.Timers;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Detects a quorum that answers only thanks to voters whose volumes are stalled, or that copy a
 * snapshot. Their answers keep the leader in its term, but it can commit nothing, not even the
 * admission of the processes that would replace them.
 */
final class StalledQuorum {
  private final ReplicaState state;
  private final Timers timers;
  private final ReplicatedLog log;
  private final ProgressTable followers;
  private LogIndex commitIndex = LogIndex.ZERO;

  /** Runs from when entries began to wait at {@code commitIndex}; null unless a voter blocks. */
  private @Nullable Timer commitTimer;

  StalledQuorum(ReplicaState state, Timers timers, ReplicatedLog log, ProgressTable followers) {
    this.state = state;
    this.timers = timers;
    this.log = log;
    this.followers = followers;
  }

  /**
   * Returns those voters once nothing has committed for the witness delay, if only a recovery can
   * form a quorum without them. If too few volumes work even for that, the leader still serves
   * reads.
   *
   * @param canPromote whether the leader may propose a membership. That does not help a suspended
   *     member, whose first step needs every voter.
   * @param canRecover whether the current reports suffice for a recovery
   */
  List<MemberName> listBlockingVoters(boolean canPromote, BooleanSupplier canRecover) {
    Membership membership = followers.getMembership();
    if (!isCommitOverdue(membership)
        || membership.countSeats(seat ->
            isHolderWorking(seat) && (seat.isVoter() || (canPromote && !seat.suspended())))
            >= Quorum.getSize(membership)) {
      return List.of();
    }
    // A snapshot ends by itself, so it is worth only a recovery that commits at once.
    boolean needsRecovery =
        membership.countSeats(this::isStalledVoter) > 0
            ? membership.countSeats(this::hasWorkingProcess) >= Quorum.getSize(membership)
                || (membership.countSeats(seat -> isBlockingVoter(seat) && !seat.isWitness()) == 0
                    && canRecover.getAsBoolean())
            : Quorum.isReached(membership, this::hasWorkingVoterVolume)
                && canRecover.getAsBoolean();
    return needsRecovery
        ? membership.seats().stream().filter(this::isBlockingVoter).map(Seat::name).toList()
        : List.of();
  }

  private boolean isCommitOverdue(Membership membership) {
    boolean isBlocked =
        membership.countSeats(this::isBlockingVoter) > 0
            && log.getLastIndex().isAfter(log.getCommitIndex())
            && log.getCommitIndex().equals(commitIndex);
    commitIndex = log.getCommitIndex();
    if (!isBlocked) {
      commitTimer = null;
    } else if (commitTimer == null) {
      commitTimer = timers.startTimer(timers.getTiming().witnessDelay());
    }
    return commitTimer != null && !commitTimer.isRunning();
  }

  private boolean isBlockingVoter(Seat seat) {
    Progress holder = followers.findHolder(seat);
    return isStalledVoter(seat) || (seat.isVoter() && holder != null && holder.needsSnapshot());
  }

  private boolean isStalledVoter(Seat seat) {
    if (followers.isSelf(seat)) {
      return state.isStorageStalled();
    }
    Progress holder = followers.findHolder(seat);
    return seat.isVoter() && holder != null && holder.getReport().has(Report.Flag.STALLED);
  }

  private boolean isHolderWorking(Seat seat) {
    return followers.canAcknowledge(seat) && !isStalledVoter(seat);
  }

  /** An absent witness is no part of a quorum, and a recovery does not admit it. */
  private boolean hasWorkingProcess(Seat seat) {
    return !(seat.isWitness() && seat.isAbsent())
        && (isHolderWorking(seat) || streamWorkingProcesses(seat).findAny().isPresent());
  }

  private boolean hasWorkingVoterVolume(Seat seat) {
    return isHolderWorking(seat)
        || streamWorkingProcesses(seat)
            .anyMatch(progress -> seat.isMatchedBy(progress.getReport().generations()));
  }

  private Stream<Progress> streamWorkingProcesses(Seat seat) {
    return followers.getAll().stream()
        .filter(
            progress -> progress.getPeer().name().equals(seat.name()) && progress.canAcknowledge());
  }
}
