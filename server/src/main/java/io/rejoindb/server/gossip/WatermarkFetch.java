package io.rejoindb.server.gossip;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Watermark;
import io.rejoindb.server.gossip.GossipMessage.WatermarkRequest;
import io.rejoindb.server.gossip.GossipMessage.Watermarks;
import io.rejoindb.server.transport.PeerConnector;
import io.rejoindb.server.transport.Purpose;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Asks all neighbors of this replica's group for its watermarks, once. It opens its own
 * connections, because after a cold restart no link is up yet. Runs on the core thread.
 */
final class WatermarkFetch {
  private final Topology topology;
  private final PeerConnector connector;
  private final GossipTraffic traffic;
  private final GroupId group;
  private final WatermarkTable answers = new WatermarkTable();
  private final CompletableFuture<Boolean> completion = new CompletableFuture<>();

  WatermarkFetch(Topology topology, PeerConnector connector, GossipTraffic traffic) {
    this.topology = topology;
    this.connector = connector;
    this.traffic = traffic;
    this.group = topology.getOwnGroup();
  }

  /** Runs {@code onFetched} in a later task of {@code eventLoop}, within {@code timeout}. */
  void start(EventLoop eventLoop, Duration timeout, Consumer<List<Watermark>> onFetched) {
    var timer =
        eventLoop.schedule(
            () -> completion.complete(true), timeout.toNanos(), TimeUnit.NANOSECONDS);
    completion.thenRunAsync(
        () -> {
          timer.cancel(false);
          onFetched.accept(
              answers.getForGroup(group).stream().map(GroupWatermark::watermark).toList());
        },
        eventLoop);
    List<CompletableFuture<?>> requests = new ArrayList<>();
    for (Neighbors.Position neighbor : Neighbors.chooseForGroup(topology.getLayout(), group)) {
      if (!neighbor.group().equals(group)) {
        MemberName name = topology.getMemberName(neighbor.group(), neighbor.seatIndex());
        for (Address address : topology.getCandidateAddresses(name)) {
          requests.add(connector.connect(Purpose.GOSSIP, name, address).thenCompose(this::request));
        }
      }
    }
    CompletableFuture.allOf(requests.toArray(CompletableFuture<?>[]::new))
        .whenComplete((_, _) -> completion.complete(true));
  }

  /** Sends the request, and returns a future that completes when the connection has closed. */
  private CompletableFuture<Boolean> request(Channel channel) {
    CompletableFuture<Boolean> closed = new CompletableFuture<>();
    channel.closeFuture().addListener(_ -> closed.complete(true));
    GossipHandler.attach(channel, traffic, this::onAnswer);
    GossipHandler.send(channel, new WatermarkRequest(group));
    completion.thenRun(channel::close);
    return closed;
  }

  private void onAnswer(Channel channel, GossipMessage message) {
    if (message instanceof Watermarks(var watermarks)) {
      answers.raiseAll(watermarks);
    }
    channel.close();
  }
}
