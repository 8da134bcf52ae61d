package io.rejoindb.simulation.site;

import static io.rejoindb.simulation.kernel.EventLoop.MICROSECOND;
import static io.rejoindb.simulation.kernel.EventLoop.SECOND;
import static java.util.Objects.requireNonNull;

import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.simulation.kernel.EventLoop;
import io.rejoindb.simulation.kernel.SeededRandom;
import io.rejoindb.topology.GossipCodec;
import io.rejoindb.topology.GossipLink;
import io.rejoindb.topology.GossipMessage;
import io.rejoindb.topology.GossipMessage.Views;
import io.rejoindb.topology.GossipTraffic;
import io.rejoindb.topology.GroupView;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The gossip connections of a site. Messages are passed as objects and charged their encoded size,
 * so that all replicas share one copy of each view.
 */
final class SiteNetwork {
  private static final long MIN_LATENCY = 250 * MICROSECOND;
  private static final long MAX_LATENCY = 1_000 * MICROSECOND;

  /** The TCP handshake and the four frames of the authentication. */
  private static final int LATENCIES_PER_CONNECT = 6;

  /** The peer transport's timeouts, which apply when the other machine has no power. */
  private static final long CONNECT_TIMEOUT = SECOND;

  private static final long DEAD_CONNECTION_TIMEOUT = 4 * SECOND;

  private static final int EMPTY_VIEWS_SIZE = GossipCodec.encode(new Views(List.of())).length;

  private final EventLoop loop;
  private final SeededRandom random;
  private final GossipTraffic traffic = new GossipTraffic();
  private final Map<MemberName, SiteReplica> replicas = new HashMap<>();
  private final IdentityHashMap<GroupView, Integer> viewSizes = new IdentityHashMap<>();

  SiteNetwork(EventLoop loop, SeededRandom random) {
    this.loop = loop;
    this.random = random;
  }

  /** Returns what all replicas together have received. */
  GossipTraffic getTraffic() {
    return traffic;
  }

  void addReplica(SiteReplica replica) {
    replicas.put(replica.getName(), replica);
  }

  void connect(SiteReplica source, MemberName name, Consumer<@Nullable GossipLink> onFinished) {
    long latency = random.nextLong(MIN_LATENCY, MAX_LATENCY);
    source.schedule(
        LATENCIES_PER_CONNECT * latency,
        () -> {
          SiteReplica target = replicas.get(name);
          if (target == null || !target.isRunning()) {
            boolean isRefused = target != null && target.hasPower();
            source.schedule(isRefused ? 0 : CONNECT_TIMEOUT, () -> onFinished.accept(null));
            return;
          }
          Link outbound = new Link(source, latency);
          Link inbound = new Link(target, latency);
          outbound.remote = inbound;
          inbound.remote = outbound;
          target.getAgent().acceptLink(inbound);
          onFinished.accept(outbound);
        });
  }

  private int computeSize(GossipMessage message) {
    if (!(message instanceof Views(var views))) {
      return GossipCodec.encode(message).length;
    }
    int size = EMPTY_VIEWS_SIZE;
    for (GroupView view : views) {
      size += viewSizes.computeIfAbsent(view, SiteNetwork::computeViewSize);
    }
    return size;
  }

  private static int computeViewSize(GroupView view) {
    return GossipCodec.encode(new Views(List.of(view))).length - EMPTY_VIEWS_SIZE;
  }

  /** One end of a connection. Its constant latency keeps the messages in order. */
  private final class Link implements GossipLink {
    private final SiteReplica owner;
    private final long latency;
    private final List<Runnable> closeListeners = new ArrayList<>();
    private BiConsumer<GossipLink, GossipMessage> receiver = (_, _) -> {};
    private @Nullable Link remote;
    private boolean isClosed;

    Link(SiteReplica owner, long latency) {
      this.owner = owner;
      this.latency = latency;
      owner.addLink(this);
    }

    @Override
    public void setReceiver(BiConsumer<GossipLink, GossipMessage> receiver) {
      this.receiver = receiver;
    }

    @Override
    public void addCloseListener(Runnable listener) {
      closeListeners.add(listener);
    }

    @Override
    public boolean isWritable() {
      return !isClosed;
    }

    @Override
    public void send(GossipMessage message) {
      if (!isClosed) {
        Link target = requireNonNull(remote);
        loop.schedule(latency, () -> target.receiveMessage(message));
      }
    }

    @Override
    public void close() {
      if (!isClosed) {
        isClosed = true;
        owner.schedule(0, () -> closeListeners.forEach(Runnable::run));
        long delay = owner.hasPower() ? latency : DEAD_CONNECTION_TIMEOUT;
        loop.schedule(delay, requireNonNull(remote)::close);
      }
    }

    private void receiveMessage(GossipMessage message) {
      if (!isClosed) {
        traffic.countReceivedMessage(computeSize(message));
        receiver.accept(this, message);
      }
    }
  }
}
