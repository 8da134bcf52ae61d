package io.rejoindb.consensus.rejoin;

import io.rejoindb.consensus.log.LogView;
import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.MemberKind;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.MembershipEntry;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.model.Quorum;
import io.rejoindb.consensus.model.Report;
import io.rejoindb.consensus.model.VolumeUse;
import io.rejoindb.consensus.model.WitnessPosition;
import io.rejoindb.consensus.port.StopReason;
import io.rejoindb.consensus.state.EventEmitter;
import io.rejoindb.consensus.state.LeaderContact;
import io.rejoindb.consensus.state.Messenger;
import io.rejoindb.consensus.state.PeerTable;
import io.rejoindb.consensus.state.ReplicaState;

/** Stops this process, or tells another to stop, when it no longer belongs to the group. */
public final class Fencing {
  private final ReplicaState state;
  private final PeerTable peers;
  private final LeaderContact leaderContact;
  private final Messenger messenger;
  private final EventEmitter events;
  private final LogView log;
  private final AdmissionState admissionState;
  private LogIndex sentIndex = LogIndex.ZERO;

  public Fencing(
      ReplicaState state,
      PeerTable peers,
      LeaderContact leaderContact,
      Messenger messenger,
      EventEmitter events,
      LogView log,
      AdmissionState admissionState) {
    this.state = state;
    this.peers = peers;
    this.leaderContact = leaderContact;
    this.messenger = messenger;
    this.events = events;
    this.log = log;
    this.admissionState = admissionState;
  }

  public void onReport(Peer peer, Report report) {
    History history = state.getHistory();
    History peerHistory = report.history();
    if (history == null
        || peerHistory == null
        || report.volumeUse() != VolumeUse.OWN
        || state.isForcing()) {
      return;
    }
    if (report.hasHistory(history)) {
      sendSupersession(peer, report);
    } else if (history.isRebuildBase() && hasOrdinaryLog(report, peerHistory)) {
      events.stopCore(
          StopReason.HISTORY_REPLACED,
          "the rebuild is abandoned, since "
              + peer.name()
              + " has a log of history "
              + peerHistory.id());
    } else if (peerHistory.isSuccessorOf(history)) {
      if (isInEffect(peerHistory, history, report)) {
        events.stopCore(
            StopReason.HISTORY_REPLACED,
            "force-recover replaced history "
                + history.id()
                + " by "
                + peerHistory.id()
                + ", which "
                + peer.name()
                + " holds");
      }
    } else if (isProvenLeader(report)
        && admissionState.findRecord() == null
        && (peerHistory.isUnrelatedTo(history) || isAbandonedFor(peerHistory))) {
      events.stopCore(
          StopReason.VOLUME_REFUSED,
          "the volume holds history "
              + history.id()
              + ", but leader "
              + peer.name()
              + " serves history "
              + peerHistory.id());
    }
  }

  /**
   * Returns whether this process gives up its data for {@code successor}, which {@code report}
   * names. Until a ballot has confirmed it, the operator may abandon that history for this log,
   * even if it has a leader and a majority. Only the forcing process's log can be compared, and
   * only with one of its direct ancestor. A witness keeps no copy, so it waits for the result.
   */
  private boolean isInEffect(History successor, History own, Report report) {
    boolean isLogEmpty = log.getLastPosition().equals(LogPosition.ZERO);
    if (isProvenLeader(report)) {
      return isLogEmpty || !report.unconfirmed();
    }
    if (!leaderContact.hasLeader() && isAwaitedWitness(report)) {
      return true;
    }
    if (leaderContact.hasLeader() || state.getIdentity().kind() == MemberKind.WITNESS) {
      return false;
    }
    return report.forcing()
        ? successor.epoch() == own.epoch() + 1
            && !log.getLastPosition().isAfter(report.lastPosition())
        : isLogEmpty && isHeldByMajority(successor);
  }

  /**
   * A recovery awaits a witness only with a majority of matching volumes, under a membership in
   * which the witness is not absent. The first membership of a forced history has none, so that has
   * committed.
   */
  private boolean isAwaitedWitness(Report report) {
    return state.getIdentity().kind() == MemberKind.WITNESS
        && report.awaitedMembers().contains(state.getName());
  }

  /**
   * Returns whether the group went on in {@code ancestor}. One former leader does not show that.
   */
  private boolean isAbandonedFor(History ancestor) {
    return !leaderContact.hasLeader() && isHeldByMajority(ancestor);
  }

  private boolean isHeldByMajority(History history) {
    MembershipEntry latest = log.findLatestMembership();
    long holderCount =
        peers.listRecentReports().stream()
            .filter(other ->
                other.report().kind() == MemberKind.DATA
                    && other.report().volumeUse() == VolumeUse.OWN
                    && other.report().hasHistory(history))
            .map(PeerTable.PeerReport::name)
            .distinct()
            .count();
    return latest != null && holderCount >= Quorum.getDataMajority(latest.membership());
  }

  private static boolean hasOrdinaryLog(Report report, History history) {
    return report.kind() == MemberKind.DATA
        && report.lastPosition().isAfter(LogPosition.ZERO)
        && !history.isRebuildBase();
  }

  private static boolean isProvenLeader(Report report) {
    return report.has(Report.Flag.LEADING) && report.has(Report.Flag.PROVEN);
  }

  public void onSupersession(Message.Supersession supersession) {
    // An uncommitted membership counts only as a recovery's K: from a log at least as up to date.
    boolean binding =
        supersession.committed()
            || (leaderContact.permitsRecovery()
                && !log.getLastPosition().isAfter(supersession.lastPosition()));
    if (supersession.committed()) {
      markIfRetired(supersession.membership());
    }
    if (binding
        && state.findDivergence() == null
        && admissionState.isSupersededBy(supersession.membership())) {
      admissionState.stopAsSuperseded(supersession.membership());
    }
  }

  /**
   * A retired name is a seat of every earlier membership. With the position of its retirement, its
   * volume refuses a recovery from those instead of completing it.
   */
  private void markIfRetired(MembershipEntry committed) {
    History history = state.getHistory();
    if (history != null
        && state.ownsVolume()
        && state.findDivergence() == null
        && isRetiredBy(committed, state.getName(), log.getLastPosition())) {
      state.setWitnessPosition(
          new WitnessPosition(state.getName(), history.id(), committed.position()));
      state.saveWitnessPosition();
    }
  }

  private static boolean isRetiredBy(MembershipEntry entry, MemberName name, LogPosition logEnd) {
    return entry.membership().findSeat(name) == null && entry.position().isAfter(logEnd);
  }

  /** A delayed dismissal must not end a process that has been admitted since. */
  public void onDismissal(Message.Dismissal dismissal) {
    if (admissionState.findRecord() == null) {
      events.stopCore(
          StopReason.SUPERSEDED,
          "this volume was replaced by that of "
              + dismissal.seat()
              + " at "
              + dismissal.seat().address());
    }
  }

  /** Shows a newly committed membership to the zombies that it supersedes. */
  public void tick() {
    MembershipEntry committed = log.findCommittedMembership();
    if (committed != null && committed.index().isAfter(sentIndex) && state.ownsVolume()) {
      sentIndex = committed.index();
      peers.listRecentReports().forEach(other -> sendSupersession(other.peer(), other.report()));
    }
  }

  private void sendSupersession(Peer peer, Report report) {
    MembershipEntry committed = log.findCommittedMembership();
    // The memberships of diverged logs cannot be compared.
    if (committed != null
        && state.findDivergence() == null
        && (committed.supersedes(peer.name(), report.admission())
            || (report.history() != null
                && report.witnessPosition() == null
                && isRetiredBy(committed, peer.name(), report.lastPosition())))) {
      messenger.send(peer, new Message.Supersession(committed, true, log.getLastPosition()));
    }
  }
}
