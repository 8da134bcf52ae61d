package io.rejoindb.consensus.member;

import io.rejoindb.consensus.election.Ballot;
import io.rejoindb.consensus.message.Envelope;
import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.MembershipEntry;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.model.Report;
import io.rejoindb.consensus.model.Seat;
import io.rejoindb.consensus.state.ReplicaContext;
import java.util.List;

/** Takes in connection events and messages, drops those of other histories, and routes the rest. */
public final class MessageRouter {
  private final ReplicaContext context;
  private final Member member;
  private final Ballot ballot;

  public MessageRouter(ReplicaContext context, Member member) {
    this.context = context;
    this.member = member;
    this.ballot = new Ballot(context, member.log, member.admissionState);
  }

  public void onPeerConnected(Peer peer) {
    context.peers.addPeer(peer);
    member.announcer.announceTo(peer, 0);
  }

  public void onPeerDisconnected(Peer peer) {
    context.peers.removePeer(peer);
    if (peer.equals(context.leaderContact.findLeader())) {
      context.leaderContact.clearLeader();
    }
    context.timers.requestReview();
  }

  public void onConnectionRefused(Address address) {
    for (Seat seat : listSeats()) {
      if (address.equals(seat.address()) && !context.peers.isGone(seat)) {
        context.peers.markGone(seat);
        context.timers.requestReview();
      }
    }
  }

  public void onMessage(Peer sender, Envelope envelope) {
    if (context.isStopped() || !context.peers.recordContact(sender)) {
      return;
    }
    context.leaderContact.recordMessageFrom(sender);
    switch (envelope.message()) {
      case Message.Probe probe -> member.announcer.announceTo(sender, probe.probeNumber());
      case Message.Announcement announcement -> onAnnouncement(sender, announcement);
      case Message.Supersession supersession -> {
        if (isOwnHistory(envelope)) {
          member.fencing.onSupersession(supersession);
        }
      }
      default -> {
        if (member.checkIn.isActive()) {
          member.checkIn.deferMessage(() -> onMessage(sender, envelope));
        } else {
          routeMessage(sender, envelope);
        }
      }
    }
  }

  private void routeMessage(Peer sender, Envelope envelope) {
    switch (envelope.message()) {
      case Message.Prepare prepare -> {
        if (context.getHistory() == null || isOwnHistory(envelope)) {
          member.participant.onPrepare(sender, envelope, prepare);
        }
      }
      case Message.VoteRequest request -> {
        if (isOwnHistory(envelope)
            && ballot.onVoteRequest(sender, envelope.generation(), request)) {
          member.behavior.onVoteGranted(sender, request);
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
    context.timers.requestReview();
    if (!context.peers.recordAnnouncement(sender, announcement) || !context.ownsVolume()) {
      return;
    }
    Report report = announcement.report();
    if (sender.equals(context.leaderContact.findLeader()) && hasSteppedDown(report)) {
      context.leaderContact.clearLeader();
    }
    for (Seat seat : listSeats()) {
      if (seat.isHeldBy(report.generation())) {
        if (report.has(Report.Flag.LEAVING)) {
          context.peers.markGone(seat);
        } else {
          context.peers.clearGone(seat);
        }
      }
    }
    member.behavior.onReport(sender, report);
    member.fencing.onReport(sender, report);
  }

  /** A candidate's or a coordinator's report from before it led this term does not count. */
  private boolean hasSteppedDown(Report report) {
    return !report.has(Report.Flag.LEADING)
        && !context.getTerm().isAfter(report.lastPosition().term());
  }

  /** An empty volume takes the history of the first leader that replicates to it. */
  private void adoptHistory(Peer leader, Envelope envelope) {
    if (context.getHistory() == null && context.ownsVolume()) {
      Report report = context.peers.findReport(leader);
      History history = report == null ? null : report.history();
      if (history != null && history.id().equals(envelope.historyId())) {
        context.state.update(context.state.getCurrent().withHistory(history).withPlan(null));
      }
    }
  }

  private boolean isOwnHistory(Envelope envelope) {
    History history = context.getHistory();
    return history != null && history.id().equals(envelope.historyId());
  }

  private List<Seat> listSeats() {
    MembershipEntry latest = member.log.findLatestMembership();
    return latest == null ? List.of() : latest.membership().seats();
  }
}
