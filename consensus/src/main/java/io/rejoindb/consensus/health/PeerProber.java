package io.rejoindb.consensus.health;

import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.model.Latencies;
import io.rejoindb.consensus.model.MemberKind;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.model.Report;
import io.rejoindb.consensus.port.Network;
import io.rejoindb.consensus.state.Messenger;
import io.rejoindb.consensus.state.PeerTable;
import io.rejoindb.consensus.state.Timers;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Measures the links to the other data members, one after another. Leaders and followers do so
 * alike, which makes their results comparable.
 */
public final class PeerProber {
  private final class Link {
    final MovingMedian roundTrip = new MovingMedian(schedule);
    final MovingMedian outboundRetransmission = new MovingMedian(schedule);
    long inboundRetransmission;
    long lastPingTime = Timers.MIN_TIME;
    boolean pongPending;
    @Nullable Latencies reported;

    long getRoundTrip() {
      return roundTrip.getMedian();
    }

    long getRetransmission() {
      return Math.max(outboundRetransmission.getMedian(), inboundRetransmission);
    }
  }

  private final Timers timers;
  private final PeerTable peers;
  private final Messenger messenger;
  private final Network network;
  private final ProbeSchedule schedule;
  private final Map<Peer, Link> links = new LinkedHashMap<>();

  public PeerProber(
      Timers timers,
      PeerTable peers,
      Messenger messenger,
      Network network,
      ProbeSchedule schedule) {
    this.timers = timers;
    this.peers = peers;
    this.messenger = messenger;
    this.network = network;
    this.schedule = schedule;
  }

  public void onPing(Peer sender, Message.Ping ping) {
    messenger.send(sender, new Message.Pong(ping.sendTime()));
    Link link = links.get(sender);
    if (link != null) {
      link.reported = ping.latencies();
      link.inboundRetransmission = ping.retransmissionNanos();
    }
  }

  public void onPong(Peer sender, Message.Pong pong) {
    Link link = links.get(sender);
    if (link != null && pong.sendTime() == link.lastPingTime) {
      completePing(link);
    }
  }

  /** Takes no sample of a round trip that waits for a large entry, as it would under any leader. */
  public void discardPendingPing(Peer peer) {
    Link link = links.get(peer);
    if (link != null) {
      link.pongPending = false;
    }
  }

  /** Sends {@code own} to the peer whose turn it is. An unanswered ping counts with its age. */
  void sendPing(Latencies own) {
    List<Peer> voters = peers.getConnectedPeers().stream().filter(this::isMeasurable).toList();
    links.keySet().retainAll(voters);
    voters.forEach(peer -> links.computeIfAbsent(peer, _ -> new Link()));
    links.entrySet().stream()
        .min(Comparator.comparingLong(entry -> entry.getValue().lastPingTime))
        .ifPresent(entry -> sendPingTo(entry.getKey(), entry.getValue(), own));
  }

  /**
   * Sends {@code own} to {@code peer} out of turn, unless it got a ping within {@code interval}.
   */
  void sendExtraPing(@Nullable Peer peer, long interval, Latencies own) {
    Link link = links.get(peer);
    if (peer != null && link != null && timers.isDue(link.lastPingTime + interval)) {
      sendPingTo(peer, link, own);
    }
  }

  long getRoundTrip() {
    return computeMedian(Link::getRoundTrip);
  }

  long getRetransmission() {
    return computeMedian(Link::getRetransmission);
  }

  /** Returns what the peers report. A round trip that this process finds longer overrides that. */
  Map<Peer, Latencies> listPeerLatencies() {
    long ownRoundTrip = getRoundTrip();
    Map<Peer, Latencies> latencies = new LinkedHashMap<>();
    links.forEach((peer, link) -> {
      Latencies reported = link.reported;
      if (reported != null) {
        long roundTrip = Math.max(reported.roundTripNanos(), link.getRoundTrip() - ownRoundTrip);
        latencies.put(
            peer,
            new Latencies(
                reported.syncNanos(),
                roundTrip,
                reported.retransmissionNanos(),
                reported.schedulingNanos(),
                reported.contentionPercent()));
      }
    });
    return latencies;
  }

  private void sendPingTo(Peer peer, Link link, Latencies own) {
    completePing(link);
    link.outboundRetransmission.addSample(Latencies.convertLossRate(network.takeLossRate(peer)));
    link.lastPingTime = timers.now();
    link.pongPending = true;
    messenger.send(
        peer, new Message.Ping(timers.now(), link.outboundRetransmission.getMedian(), own));
  }

  private void completePing(Link link) {
    if (link.pongPending) {
      link.pongPending = false;
      link.roundTrip.addSample(timers.now() - link.lastPingTime);
    }
  }

  /** A process that is still catching up is slow for that reason, and cannot lead anyway. */
  private boolean isMeasurable(Peer peer) {
    Report report = peers.findReport(peer);
    return report != null && report.kind() == MemberKind.DATA && report.has(Report.Flag.PROVEN);
  }

  private long computeMedian(ToLongFunction<Link> getValue) {
    return MovingMedian.computeLowerMedian(links.values().stream().mapToLong(getValue).toArray());
  }
}
