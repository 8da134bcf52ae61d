package io.rejoindb.consensus.rejoin;

import io.rejoindb.consensus.log.LogView;
import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.MembershipEntry;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.model.Report;
import io.rejoindb.consensus.model.VolumeUse;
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
    if (history == null || peerHistory == null || report.volumeUse() != VolumeUse.OWN) {
      return;
    }
    if (peerHistory.isSuccessorOf(history)) {
      events.stopCore(
          StopReason.HISTORY_REPLACED,
          "force-recover replaced history "
              + history.id()
              + " by "
              + peerHistory.id()
              + ", which "
              + peer.name()
              + " holds");
    } else if (peerHistory.isUnrelatedTo(history)) {
      if (report.has(Report.Flag.LEADING)
          && report.has(Report.Flag.PROVEN)
          && admissionState.findRecord() == null) {
        events.stopCore(
            StopReason.VOLUME_REFUSED,
            "the volume holds history "
                + history.id()
                + ", but leader "
                + peer.name()
                + " serves history "
                + peerHistory.id());
      }
    } else {
      sendSupersession(peer, report);
    }
  }

  public void onSupersession(Message.Supersession supersession) {
    // An uncommitted membership counts only as a recovery's K: from a log at least as up to date.
    boolean binding =
        supersession.committed()
            || (leaderContact.permitsRecovery()
                && !log.getLastPosition().isAfter(supersession.lastPosition()));
    if (binding && admissionState.isSupersededBy(supersession.membership())) {
      admissionState.stopAsSuperseded(supersession.membership());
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
    if (committed != null && committed.supersedes(peer.name(), report.admission())) {
      messenger.send(peer, new Message.Supersession(committed, true, log.getLastPosition()));
    }
  }
}
