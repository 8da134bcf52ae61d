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
import org.jspecify.annotations.Nullable;

/**
 * Detects a quorum that answers only thanks to voters with stalled volumes. Their answers keep the
 * leader in its term, but it can commit nothing, not even the admission of the processes that would
 * replace them.
 */
final class StalledQuorum {
  private final ReplicaState state;
  private final Timers timers;
  private final ReplicatedLog log;
  private final ProgressTable followers;
  private LogIndex commitIndex = LogIndex.ZERO;

  /**
   * Runs from when entries began to wait at {@code commitIndex}; null unless a voter is stalled.
   */
  private @Nullable Timer commitTimer;

  StalledQuorum(ReplicaState state, Timers timers, ReplicatedLog log, ProgressTable followers) {
    this.state = state;
    this.timers = timers;
    this.log = log;
    this.followers = followers;
  }

  /**
   * Returns the stalled voters once nothing has committed for the witness delay, if only a recovery
   * can form a quorum without them. If too few volumes work even for that, the leader still serves
   * reads.
   *
   * @param canPromote whether the leader may propose a membership
   */
  List<MemberName> listBlockingVoters(boolean canPromote) {
    Membership membership = followers.getMembership();
    boolean isBlocked =
        membership.countSeats(this::isStalledVoter) > 0
            && log.getLastIndex().isAfter(log.getCommitIndex())
            && log.getCommitIndex().equals(commitIndex);
    commitIndex = log.getCommitIndex();
    if (!isBlocked) {
      commitTimer = null;
    } else if (commitTimer == null) {
      commitTimer = timers.startTimer(timers.getTiming().witnessDelay());
    }
    if (commitTimer == null || commitTimer.isRunning()) {
      return List.of();
    }
    int quorumSize = Quorum.getSize(membership);
    int admittedCount =
        membership.countSeats(seat -> isHolderWorking(seat) && (seat.isVoter() || canPromote));
    return admittedCount < quorumSize
            && membership.countSeats(this::hasWorkingProcess) >= quorumSize
        ? membership.seats().stream().filter(this::isStalledVoter).map(Seat::name).toList()
        : List.of();
  }

  private boolean isStalledVoter(Seat seat) {
    if (followers.isSelf(seat)) {
      return state.isStorageStalled();
    }
    Progress holder = followers.findHolder(seat);
    return seat.isVoter() && holder != null && holder.getReport().has(Report.Flag.STALLED);
  }

  private boolean isHolderWorking(Seat seat) {
    return followers.isResponsive(seat) && !isStalledVoter(seat);
  }

  /** An absent witness is no part of a quorum, and a recovery does not admit it. */
  private boolean hasWorkingProcess(Seat seat) {
    return !(seat.isWitness() && seat.isAbsent())
        && (isHolderWorking(seat)
            || followers.getAll().stream()
                .anyMatch(progress ->
                    progress.getPeer().name().equals(seat.name()) && progress.isResponsive()));
  }
}
