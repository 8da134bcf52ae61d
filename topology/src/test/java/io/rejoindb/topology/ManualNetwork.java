package io.rejoindb.topology;

import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.MemberDirectory;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.consensus.codec.PeerProtocol;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.MemberAddress;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.topology.GossipMessage.Seats;
import io.rejoindb.topology.GossipMessage.VolumeState;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Gossip agents with a clock that only the test advances. */
final class ManualNetwork {
  PeerProtocol protocol = PeerProtocol.LATEST;

  private final ClusterLayout layout;
  private final TreeMap<Duration, Queue<Runnable>> tasksByTime = new TreeMap<>();
  private final Map<MemberAddress, Replica> replicas = new HashMap<>();
  private Duration time = Duration.ZERO;

  ManualNetwork(ClusterLayout layout) {
    this.layout = layout;
  }

  Replica startReplica(MemberAddress self, MemberDirectory directory) {
    Replica replica = new Replica(self, directory);
    replicas.put(self, replica);
    replica.agent.start();
    return replica;
  }

  List<Replica> startAllReplicas() {
    return layout.getAllProcesses().stream()
        .map(name ->
            startReplica(
                new MemberAddress(name, GossipCluster.getAddress(name)),
                other -> Optional.of(GossipCluster.getAddress(other))))
        .toList();
  }

  void advanceTime(Duration duration) {
    Duration endTime = time.plus(duration);
    while (!tasksByTime.isEmpty() && tasksByTime.firstKey().compareTo(endTime) <= 0) {
      var entry = tasksByTime.pollFirstEntry();
      time = entry.getKey();
      entry.getValue().forEach(Runnable::run);
    }
    time = endTime;
  }

  private void scheduleTask(Duration delay, Runnable task) {
    tasksByTime.computeIfAbsent(time.plus(delay), _ -> new ArrayDeque<>()).add(task);
  }

  /** One process. */
  final class Replica implements GossipHost {
    final Topology topology;
    final GossipAgent agent;
    OwnStatus status = OwnStatus.NONE;

    /** Messages between replicas with different values are dropped. */
    int partitionId;

    Seats seats = Seats.createWithoutLog(VolumeState.OPEN, List.of());

    /** How long a connection to this replica takes to open. */
    Duration connectDelay = Duration.ZERO;

    /** Null unless this replica leads, and a quorum confirms its reads. */
    SlotOwnership ownership;

    private Replica(MemberAddress self, MemberDirectory directory) {
      topology = new Topology(layout, self.name(), self.address(), directory);
      agent = new GossipAgent(topology, this, new SplittableRandom(1), () -> status);
    }

    @Override
    public void readOwnership(Consumer<SlotOwnership> onConfirmed) {
      if (ownership != null) {
        SlotOwnership committed = ownership;
        scheduleTask(Duration.ZERO, () -> onConfirmed.accept(committed));
      }
    }

    @Override
    public Seats describeSeats() {
      return seats;
    }

    @Override
    public void schedule(Duration delay, Runnable task) {
      scheduleTask(delay, task);
    }

    @Override
    public void connect(MemberName name, Address address, Consumer<GossipLink> onFinished) {
      Replica known = replicas.get(new MemberAddress(name, address));
      scheduleTask(
          known == null ? Duration.ZERO : known.connectDelay,
          () -> {
            Replica target = replicas.get(new MemberAddress(name, address));
            if (target == null || target.partitionId != partitionId) {
              onFinished.accept(null);
              return;
            }
            Link outbound = new Link(this);
            outbound.remote = new Link(target);
            outbound.remote.remote = outbound;
            target.topology.recordInboundPeer(topology.getSelf());
            target.agent.acceptLink(outbound.remote);
            onFinished.accept(outbound);
          });
    }
  }

  private final class Link implements GossipLink {
    private final List<Runnable> closeListeners = new ArrayList<>();
    private BiConsumer<GossipLink, GossipMessage> receiver;
    private Link remote;
    private boolean isClosed;
    private final Replica owner;

    Link(Replica owner) {
      this.owner = owner;
    }

    @Override
    public void setReceiver(BiConsumer<GossipLink, GossipMessage> newReceiver) {
      receiver = newReceiver;
    }

    @Override
    public void addCloseListener(Runnable listener) {
      closeListeners.add(listener);
    }

    @Override
    public PeerProtocol getProtocol() {
      return protocol;
    }

    @Override
    public boolean isWritable() {
      return !isClosed;
    }

    @Override
    public void send(GossipMessage message) {
      if (owner.partitionId == remote.owner.partitionId) {
        scheduleTask(Duration.ZERO, () -> remote.receiver.accept(remote, message));
      }
    }

    @Override
    public void close() {
      if (!isClosed) {
        isClosed = true;
        scheduleTask(Duration.ZERO, () -> closeListeners.forEach(Runnable::run));
        scheduleTask(Duration.ZERO, remote::close);
      }
    }
  }
}
