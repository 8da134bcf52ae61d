package io.rejoindb.consensus.member;

import io.rejoindb.consensus.message.Envelope;
import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.MembershipEntry;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.model.Report;
import io.rejoindb.consensus.model.Seat;
import io.rejoindb.consensus.state.LeaderContact;
import io.rejoindb.consensus.state.PeerTable;
import io.rejoindb.consensus.state.ReplicaState;
import io.rejoindb.consensus.state.Timers;
import java.util.List;

/** Takes in connection events and messages, drops those of other histories, and routes the rest. */
public final class MessageRouter {
  private final ReplicaState state;
  private final Timers timers;
  private final PeerTable peers;
  private final LeaderContact leaderContact;
  private final Member member;

  MessageRouter(
      ReplicaState state,
      Timers timers,
      PeerTable peers,
      LeaderContact leaderContact,
      Member member) {
    this.state = state;
    this.timers = timers;
    this.peers = peers;
    this.leaderContact = leaderContact;
    this.member = member;
  }

  public void onPeerConnected(Peer peer) {
    peers.addPeer(peer);
    member.announcer.announceTo(peer, 0);
  }

  public void onPeerDisconnected(Peer peer) {
    peers.removePeer(peer);
    if (peer.equals(leaderContact.findLeader())) {
      leaderContact.clearLeader();
    }
    timers.requestTick();
  }

  public void onConnectionRefused(Address address) {
    for (Seat seat : listSeats()) {
      if (address.equals(seat.address()) && !peers.isGone(seat)) {
        peers.markGone(seat);
        timers.requestTick();
      }
    }
  }

  public void onMessage(Peer sender, Envelope envelope) {
    if (state.isStopped() || !peers.recordContact(sender)) {
      return;
    }
    leaderContact.recordMessageFrom(sender);
    switch (envelope.message()) {
      case Message.Probe probe -> member.announcer.announceTo(sender, probe.probeNumber());
      case Message.Announcement announcement -> onAnnouncement(sender, announcement);
      case Message.Supersession supersession -> {
        if (isOwnHistory(envelope)) {
          member.fencing.onSupersession(supersession);
        }
      }
      default -> {
        if (member.stallBarrier.isActive()) {
          member.stallBarrier.deferMessage(() -> onMessage(sender, envelope));
        } else {
          routeMessage(sender, envelope);
        }
      }
    }
  }

  public void onPartialMessage(Peer sender) {
    if (!state.isStopped()
        && peers.recordContact(sender)
        && sender.equals(leaderContact.findLeader())
        && !member.stallBarrier.isActive()
        && state.findDivergence() == null) {
      member.behavior.onPartialMessage(sender);
    }
  }

  private void routeMessage(Peer sender, Envelope envelope) {
    if (state.findDivergence() != null) {
      return;
    }
    switch (envelope.message()) {
      case Message.Prepare prepare -> {
        if (state.getHistory() == null || isOwnHistory(envelope)) {
          member.participant.onPrepare(sender, envelope, prepare);
        }
      }
      case Message.VoteRequest request -> {
        if (isOwnHistory(envelope)
            && member.ballot.onVoteRequest(sender, envelope.generation(), request)) {
          member.behavior.onVoteGranted(sender, request);
        }
      }
      case Message.TailRequest request -> {
        if (isOwnHistory(envelope) && member.tailServer != null) {
          member.tailServer.onRequest(sender, request);
        }
      }
      case Message.Dismissal dismissal -> {
        if (isOwnHistory(envelope)) {
          member.fencing.onDismissal(dismissal);
        }
      }
      case Message.Append _, Message.WitnessUpdate _ -> {
        adoptHistory(sender, envelope);
        if (isOwnHistory(envelope)) {
          member.behavior.onMessage(sender, envelope);
        }
      }
      default -> {
        // An empty volume promises before it has a history.
        if (isOwnHistory(envelope)
            || (envelope.historyId() == null && envelope.message() instanceof Message.Promise)) {
          member.behavior.onMessage(sender, envelope);
        }
      }
    }
  }

  private void onAnnouncement(Peer sender, Message.Announcement announcement) {
    timers.requestTick();
    if (!peers.recordAnnouncement(sender, announcement) || !state.ownsVolume()) {
      return;
    }
    Report report = announcement.report();
    if (sender.equals(leaderContact.findLeader()) && hasSteppedDown(report)) {
      leaderContact.clearLeader();
    }
    for (Seat seat : listSeats()) {
      if (seat.isHeldBy(report.generation())) {
        if (report.has(Report.Flag.LEAVING)) {
          peers.markGone(seat);
        } else {
          peers.clearGone(seat);
        }
      }
    }
    member.behavior.onReport(sender, report);
    member.fencing.onReport(sender, report);
  }

  /** A candidate's or a coordinator's report from before it led this term does not count. */
  private boolean hasSteppedDown(Report report) {
    return !report.has(Report.Flag.LEADING)
        && !state.getTerm().isAfter(report.lastPosition().term());
  }

  /** An empty volume takes the history of the first leader that replicates to it. */
  private void adoptHistory(Peer leader, Envelope envelope) {
    if (state.getHistory() == null && state.ownsVolume()) {
      Report report = peers.findReport(leader);
      History history = report == null ? null : report.history();
      if (report != null && history != null && history.id().equals(envelope.historyId())) {
        LogPosition earlier = state.getCurrent().joinPosition();
        LogPosition joinPosition =
            earlier.equals(LogPosition.ZERO) ? report.lastPosition() : earlier;
        // An earlier build cannot open a volume that has stored a join position.
        state.saveAdoptedHistory(
            history, report.format().isAtLeast(GroupFormat.V6) ? joinPosition : LogPosition.ZERO);
      }
    }
  }

  private boolean isOwnHistory(Envelope envelope) {
    History history = state.getHistory();
    return history != null && history.id().equals(envelope.historyId());
  }

  private List<Seat> listSeats() {
    MembershipEntry latest = member.log.findLatestMembership();
    return latest == null ? List.of() : latest.membership().seats();
  }
}
