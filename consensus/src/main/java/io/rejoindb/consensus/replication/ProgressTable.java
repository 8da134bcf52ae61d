package io.rejoindb.consensus.replication;

import static java.util.Objects.requireNonNull;

import io.rejoindb.consensus.log.ReplicatedLog;
import io.rejoindb.consensus.model.Membership;
import io.rejoindb.consensus.model.MembershipEntry;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.model.Report;
import io.rejoindb.consensus.model.Role;
import io.rejoindb.consensus.model.Seat;
import io.rejoindb.consensus.model.VolumeUse;
import io.rejoindb.consensus.state.PeerTable;
import io.rejoindb.consensus.state.ReplicaState;
import io.rejoindb.consensus.state.Timers;
import io.rejoindb.consensus.status.FollowerStatus;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The processes that a leader replicates to, and which of them count. */
public final class ProgressTable {
  private final ReplicaState state;
  private final Timers timers;
  private final PeerTable peers;
  private final ReplicatedLog log;
  private final List<Progress> progresses = new ArrayList<>();

  public ProgressTable(ReplicaState state, Timers timers, PeerTable peers, ReplicatedLog log) {
    this.state = state;
    this.timers = timers;
    this.peers = peers;
    this.log = log;
  }

  public List<Progress> getAll() {
    return progresses;
  }

  public MembershipEntry getLatestMembership() {
    return requireNonNull(log.findLatestMembership());
  }

  public Membership getMembership() {
    return getLatestMembership().membership();
  }

  /**
   * Follows the connected processes, and assumes that they hold all but the term's first entry.
   * That is usual after an election, and saves the two round trips of a probe.
   */
  public void startTerm() {
    tick();
    progresses.forEach(progress -> progress.startStreamingAt(log.getLastIndex()));
  }

  /** Starts and stops following the connected processes according to their reports. */
  public void tick() {
    progresses.removeIf(
        progress -> !isEligible(progress.getPeer(), peers.findReport(progress.getPeer())));
    for (Peer peer : peers.getConnectedPeers()) {
      Report report = peers.findReport(peer);
      if (report != null && isEligible(peer, report)) {
        Progress progress = findProgress(peer);
        if (progress == null) {
          progresses.add(new Progress(timers, peer, report, log.getLastIndex()));
        } else {
          progress.setReport(report);
        }
      }
    }
  }

  private boolean isEligible(Peer peer, @Nullable Report report) {
    Seat seat = getMembership().findSeat(peer.name());
    return report != null
        && seat != null
        && seat.kind() == report.kind()
        && report.volumeUse() == VolumeUse.OWN
        && (report.history() == null || report.hasHistory(requireNonNull(state.getHistory())))
        && !getLatestMembership().supersedes(peer.name(), report.admission());
  }

  public @Nullable Progress findProgress(Peer peer) {
    for (Progress progress : progresses) {
      if (progress.getPeer().equals(peer)) {
        return progress;
      }
    }
    return null;
  }

  /** Returns the process that has answered with the generation that {@code seat} names. */
  public @Nullable Progress findHolder(Seat seat) {
    for (Progress progress : progresses) {
      if (progress.holds(seat)) {
        return progress;
      }
    }
    return null;
  }

  public boolean isSelf(Seat seat) {
    return seat.isHeldBy(state.getGeneration());
  }

  /** Returns up to where the holder of {@code seat} has the leader's log on its volume. */
  public long getMatchValue(Seat seat) {
    if (isSelf(seat)) {
      return log.getDurableIndex().value();
    }
    Progress holder = findHolder(seat);
    return holder == null ? 0 : holder.getMatchIndex().value();
  }

  public boolean isResponsive(Seat seat) {
    Progress holder = findHolder(seat);
    return isSelf(seat) || (holder != null && holder.isResponsive());
  }

  public boolean canAcknowledge(Seat seat) {
    Progress holder = findHolder(seat);
    return isSelf(seat) || (holder != null && holder.canAcknowledge());
  }

  /** Returns whether the holder of {@code seat} answers, or has not had the time to answer yet. */
  public boolean isAlive(Seat seat) {
    return isSelf(seat)
        || progresses.stream().anyMatch(progress -> progress.isAlive() && progress.mayHold(seat));
  }

  public boolean isConnected(Seat seat) {
    return isSelf(seat) || progresses.stream().anyMatch(progress -> progress.mayHold(seat));
  }

  /** Returns the other voters that are responsive, in the order of their seats. */
  public List<Progress> listResponsiveVoters() {
    List<Progress> voters = new ArrayList<>();
    for (Seat seat : getMembership().seats()) {
      Progress holder = findHolder(seat);
      if (seat.isVoter() && holder != null && holder.isResponsive()) {
        voters.add(holder);
      }
    }
    return voters;
  }

  public Role getRole(Progress progress) {
    Seat seat = getMembership().findSeat(progress.getPeer().name());
    return seat != null && progress.holds(seat) ? seat.role() : Role.ABSENT;
  }

  public List<FollowerStatus> describeFollowers() {
    return progresses.stream()
        .map(progress ->
            new FollowerStatus(
                progress.getPeer(),
                getRole(progress),
                progress.getMatchIndex(),
                progress.isResponsive(),
                progress.needsSnapshot()))
        .toList();
  }
}
