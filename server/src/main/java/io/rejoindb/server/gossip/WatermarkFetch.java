package io.rejoindb.server.gossip;

import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Watermark;
import io.rejoindb.server.gossip.GossipMessage.WatermarkRequest;
import io.rejoindb.server.gossip.GossipMessage.Watermarks;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Asks all neighbors of this replica's group for its watermarks, once. It opens its own
 * connections, because after a cold restart no link is up yet.
 */
final class WatermarkFetch {
  private final Topology topology;
  private final GossipHost host;
  private final Consumer<List<Watermark>> onFetched;
  private final GroupId group;
  private final WatermarkTable answers = new WatermarkTable();
  private final List<GossipLink> links = new ArrayList<>();

  /** Starts at 1, so that it cannot reach 0 before all requests have been made. */
  private int pendingCount = 1;

  private boolean isFinished;

  WatermarkFetch(Topology topology, GossipHost host, Consumer<List<Watermark>> onFetched) {
    this.topology = topology;
    this.host = host;
    this.onFetched = onFetched;
    this.group = topology.getOwnGroup();
  }

  /** Runs {@code onFetched} in a later task, within {@code timeout}. */
  void start(Duration timeout) {
    host.schedule(timeout, this::finishFetch);
    for (Neighbors.Position neighbor : Neighbors.chooseForGroup(topology.getLayout(), group)) {
      if (!neighbor.group().equals(group)) {
        MemberName name = topology.getMemberName(neighbor.group(), neighbor.seatIndex());
        for (Address address : topology.getCandidateAddresses(name)) {
          pendingCount++;
          host.connect(name, address, this::sendRequest);
        }
      }
    }
    finishRequest();
  }

  private void sendRequest(@Nullable GossipLink link) {
    if (link == null) {
      finishRequest();
    } else if (isFinished) {
      link.close();
    } else {
      links.add(link);
      link.addCloseListener(this::finishRequest);
      link.setReceiver(this::onAnswer);
      link.send(new WatermarkRequest(group));
    }
  }

  private void onAnswer(GossipLink link, GossipMessage message) {
    if (message instanceof Watermarks(var watermarks)) {
      answers.raiseAll(watermarks);
    }
    link.close();
  }

  private void finishRequest() {
    if (--pendingCount == 0) {
      host.schedule(Duration.ZERO, this::finishFetch);
    }
  }

  private void finishFetch() {
    if (!isFinished) {
      isFinished = true;
      links.forEach(GossipLink::close);
      onFetched.accept(answers.getForGroup(group).stream().map(GroupWatermark::watermark).toList());
    }
  }
}
