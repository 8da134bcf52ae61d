package io.rejoindb.server.network;

import io.rejoindb.config.MemberDirectory;
import io.rejoindb.consensus.message.Envelope;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Membership;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.port.Network;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The network of one local core: a route to each connected core of its group. */
public final class CoreEndpoint implements Network {
  private record Route(Link link, int coreNumber) {}

  private final HostedCore core;
  private final PeerListener listener;
  private final MemberDirectory directory;
  private final Runnable onMembershipChanged;
  private final Map<Peer, Route> routes = new HashMap<>();
  private @Nullable Membership membership;

  CoreEndpoint(
      HostedCore core,
      PeerListener listener,
      MemberDirectory directory,
      Runnable onMembershipChanged) {
    this.directory = directory;
    this.core = core;
    this.listener = listener;
    this.onMembershipChanged = onMembershipChanged;
  }

  @Override
  public Optional<Address> findListedAddress(MemberName name) {
    return directory.findAddress(name);
  }

  @Override
  public void send(Peer peer, Envelope envelope) {
    Route route = routes.get(peer);
    if (route != null) {
      route.link().write(new Frame.CoreMessage(core.number(), route.coreNumber(), envelope));
    }
  }

  @Override
  public double takeLossRate(Peer peer) {
    Link link = findLink(peer);
    return link == null ? 0 : link.takeLossRate();
  }

  @Override
  public void setMembership(Membership membership) {
    this.membership = membership;
    onMembershipChanged.run();
  }

  /** Returns the last membership that the core gave. */
  public @Nullable Membership getMembership() {
    return membership;
  }

  /** Writes what {@link #send} has queued to the sockets. */
  public void flush() {
    for (Route route : routes.values()) {
      route.link().flush();
    }
  }

  HostedCore getCore() {
    return core;
  }

  PeerListener getListener() {
    return listener;
  }

  @Nullable Link findLink(Peer peer) {
    Route route = routes.get(peer);
    return route == null ? null : route.link();
  }

  /** Returns the link to any connected core named {@code name}, or null. */
  @Nullable Link findMemberLink(MemberName name) {
    return routes.keySet().stream()
        .filter(peer -> peer.name().equals(name))
        .findFirst()
        .map(this::findLink)
        .orElse(null);
  }

  /**
   * Makes the routes over {@code link} match its state, and reports each difference.
   *
   * @param framesLost whether to report the peers that stay connected too
   */
  void updateRoutes(Link link, boolean framesLost) {
    List<Peer> disconnectedPeers = new ArrayList<>();
    routes.forEach((peer, route) -> {
      if (route.link() == link
          && (!link.isConnected() || link.findCore(route.coreNumber()) == null)) {
        disconnectedPeers.add(peer);
      }
    });
    disconnectedPeers.forEach(routes::remove);
    disconnectedPeers.forEach(listener::onPeerDisconnected);
    if (!link.isConnected()) {
      return;
    }
    for (HostedCore remoteCore : link.getCores()) {
      if (remoteCore.group().equals(core.group())) {
        Route previous = routes.put(remoteCore.peer(), new Route(link, remoteCore.number()));
        if (previous == null || framesLost) {
          listener.onPeerConnected(remoteCore.peer());
        }
      }
    }
  }

  void reportPartialFrame(Link link) {
    for (HostedCore remoteCore : link.getCores()) {
      if (findLink(remoteCore.peer()) == link) {
        listener.onPartialMessage(remoteCore.peer());
      }
    }
  }

  void clearRoutes() {
    routes.clear();
  }
}
