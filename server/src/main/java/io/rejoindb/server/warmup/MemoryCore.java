package io.rejoindb.server.warmup;

import io.rejoindb.consensus.Replica;
import io.rejoindb.consensus.codec.MessageCodec;
import io.rejoindb.consensus.codec.PeerProtocol;
import io.rejoindb.consensus.message.Envelope;
import io.rejoindb.consensus.model.DurableState;
import io.rejoindb.consensus.model.GenerationId;
import io.rejoindb.consensus.model.LogSummary;
import io.rejoindb.consensus.model.Membership;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.model.ReplicaIdentity;
import io.rejoindb.consensus.model.Timing;
import io.rejoindb.consensus.port.LeaderCounter;
import io.rejoindb.consensus.port.LeaderHint;
import io.rejoindb.consensus.port.Network;
import io.rejoindb.consensus.port.Ports;
import io.rejoindb.consensus.port.ReplicaListener;
import io.rejoindb.consensus.port.ServingSession;
import io.rejoindb.consensus.port.StopReason;
import io.rejoindb.consensus.status.ReplicaEvent;
import io.rejoindb.storage.StateStore;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One member of a {@link MemoryGroup}: a consensus core and its ports. */
final class MemoryCore implements Network, ReplicaListener {
  final ReplicaIdentity identity;
  final GenerationId generation;

  private final MemoryGroup group;
  private final Replica replica;

  MemoryCore(
      MemoryGroup group, ReplicaIdentity identity, StateStore store, RandomGenerator random) {
    this.group = group;
    this.identity = identity;
    generation = GenerationId.draw(random);
    Ports ports =
        new Ports(
            this,
            new MemoryStorage(store, callback -> submitEvent(_ -> callback.run())),
            (_, onFetched) -> submitEvent(_ -> onFetched.accept(List.of())),
            LeaderCounter.NONE,
            this,
            random,
            () -> TimeUnit.NANOSECONDS.toMicros(group.getTimeNanos()));
    DurableState state = DurableState.EMPTY.withNewGeneration(generation);
    replica = new Replica(identity, state, LogSummary.EMPTY, Timing.DEFAULT, ports, 0);
  }

  /** Runs {@code event} in a pass of its own, in a later task. Any thread may call it. */
  void submitEvent(Consumer<Replica> event) {
    group.submitTask(() -> {
      replica.setTime(group.getTimeNanos());
      event.accept(replica);
      replica.flush();
    });
  }

  @Override
  public void send(Peer peer, Envelope envelope) {
    ByteBuffer encoded =
        ByteBuffer.allocate(MessageCodec.getEncodedSize(envelope, PeerProtocol.LATEST));
    MessageCodec.encode(envelope, PeerProtocol.LATEST, encoded);
    group
        .getCore(peer.name())
        .submitEvent(
            receiver -> receiver.onMessage(identity.self(), MessageCodec.decode(encoded.flip())));
  }

  @Override
  public void setMembership(Membership membership) {}

  @Override
  public void onServingStarted(ServingSession session) {
    group.onServingStarted(this, session);
  }

  @Override
  public void onServingStopped() {
    group.onServingStopped();
  }

  @Override
  public void onLeaderChanged(@Nullable LeaderHint leader) {}

  @Override
  public void onEvent(ReplicaEvent event) {}

  @Override
  public void onStopped(StopReason reason, String detail) {
    throw new IllegalStateException(identity.self() + " stopped: " + reason + ": " + detail);
  }
}
