package io.rejoindb.server.standby;

import static java.util.Objects.requireNonNull;

import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.Replica;
import io.rejoindb.consensus.codec.MessageCodec;
import io.rejoindb.consensus.codec.PeerProtocol;
import io.rejoindb.consensus.message.Envelope;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.BootstrapPlan;
import io.rejoindb.consensus.model.DurableState;
import io.rejoindb.consensus.model.GenerationId;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.LogSummary;
import io.rejoindb.consensus.model.MemberKind;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Membership;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.model.ProcessId;
import io.rejoindb.consensus.model.ReplicaIdentity;
import io.rejoindb.consensus.model.Role;
import io.rejoindb.consensus.model.Seat;
import io.rejoindb.consensus.model.Timing;
import io.rejoindb.consensus.model.VolumeUse;
import io.rejoindb.consensus.port.LeaderCounter;
import io.rejoindb.consensus.port.LeaderHint;
import io.rejoindb.consensus.port.Network;
import io.rejoindb.consensus.port.Ports;
import io.rejoindb.consensus.port.ProposalCallback;
import io.rejoindb.consensus.port.ReadCallback;
import io.rejoindb.consensus.port.ReplicaListener;
import io.rejoindb.consensus.port.ServingSession;
import io.rejoindb.consensus.port.StopReason;
import io.rejoindb.consensus.status.ReplicaEvent;
import io.rejoindb.server.volume.NoLogStorage;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Runs the leader's half of the core, which mirrored requests do not reach: three cores and a
 * witness in memory elect, commit, confirm reads and hand over. They share no object with the real
 * replica.
 */
final class CoreWarmUp {
  private static final ClusterLayout LAYOUT = new ClusterLayout("warm-up", 1, 3, 1);
  private static final Address ADDRESS = new Address("warm-up.invalid", 1);

  /** Time counts steps, so that a starved thread causes no election. */
  private static final long STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** The JVM first compiles a method after 200 invocations. */
  private static final int STEPS_PER_TERM = 200;

  private static final int STEP_COUNT = 3 * STEPS_PER_TERM;

  private final RandomGenerator random = new SplittableRandom(0);
  private final Map<MemberName, MemoryCore> cores = new LinkedHashMap<>();
  private final Queue<Runnable> passes = new ArrayDeque<>();
  private int stepCount;
  private LogPosition commitPosition = LogPosition.ZERO;

  CoreWarmUp() {
    LAYOUT.getAllProcesses().forEach(name -> cores.put(name, new MemoryCore(name)));
    Membership membership = new Membership(cores.values().stream().map(core -> core.seat).toList());
    BootstrapPlan plan = new BootstrapPlan(HistoryId.draw(random), membership);
    cores.values().forEach(core -> core.execute(() -> core.joinGroup(plan)));
  }

  /** Runs one write and one read, and returns whether steps remain. */
  boolean runStep() {
    stepCount++;
    cores.values().forEach(core -> core.execute(core::submitRequests));
    while (!passes.isEmpty()) {
      passes.remove().run();
    }
    return stepCount < STEP_COUNT;
  }

  LogPosition getCommitPosition() {
    return commitPosition;
  }

  /** A core and its ports. It keeps no entries: no follower ever lags. */
  private final class MemoryCore extends NoLogStorage
      implements Network, ReplicaListener, ProposalCallback, ReadCallback {
    private final Peer self;
    private final Seat seat;
    private final Replica replica;
    private @Nullable ServingSession session;

    MemoryCore(MemberName name) {
      self = new Peer(name, ProcessId.draw(random));
      GenerationId generation = GenerationId.draw(random);
      MemberKind kind = LAYOUT.isWitness(name) ? MemberKind.WITNESS : MemberKind.DATA;
      Seat absent = Seat.createAbsent(name, kind);
      seat = absent.isWitness() ? absent : absent.admit(Role.VOTER, generation, ADDRESS);
      Ports ports =
          new Ports(
              this,
              this,
              (_, onFetched) -> execute(() -> onFetched.accept(List.of())),
              LeaderCounter.NONE,
              this,
              random,
              () -> TimeUnit.NANOSECONDS.toMicros(stepCount * STEP_NANOS));
      replica =
          new Replica(
              new ReplicaIdentity(new GroupId(0), self, kind, VolumeUse.OWN, ADDRESS),
              DurableState.EMPTY.withNewGeneration(generation),
              LogSummary.EMPTY,
              Timing.DEFAULT,
              ports,
              0);
    }

    /** Runs {@code event} in a later pass of its own. */
    private void execute(Runnable event) {
      passes.add(() -> {
        replica.setTime(stepCount * STEP_NANOS);
        event.run();
        replica.flush();
      });
    }

    private void joinGroup(BootstrapPlan plan) {
      if (!seat.isWitness()) {
        replica.installPlan(plan);
        replica.activatePlan(plan.historyId());
      }
      cores.values().stream()
          .filter(other -> !other.equals(this))
          .forEach(other -> replica.onPeerConnected(other.self));
    }

    private void submitRequests() {
      if (session == null) {
        return;
      }
      replica.propose(session, new byte[1], this);
      replica.confirmRead(session, this);
      if (stepCount == STEPS_PER_TERM) {
        replica.transferLeadership(null);
      } else if (stepCount == 2 * STEPS_PER_TERM) {
        replica.beginShutdown();
      }
    }

    @Override
    public void send(Peer peer, Envelope envelope) {
      ByteBuffer encoded =
          ByteBuffer.allocate(MessageCodec.getEncodedSize(envelope, PeerProtocol.LATEST));
      MessageCodec.encode(envelope, PeerProtocol.LATEST, encoded);
      MemoryCore receiver = requireNonNull(cores.get(peer.name()));
      receiver.execute(() -> receiver.replica.onMessage(self, MessageCodec.decode(encoded.flip())));
    }

    @Override
    public void saveState(DurableState state, Runnable onDurable) {
      execute(onDurable);
    }

    @Override
    public void appendEntries(List<LogEntry> entries, Runnable onDurable) {
      execute(onDurable);
    }

    @Override
    public void applyEntries(List<LogEntry> entries, Runnable onApplied) {
      execute(onApplied);
    }

    @Override
    public void onServingStarted(ServingSession started) {
      session = started;
    }

    @Override
    public void onServingStopped() {
      session = null;
    }

    @Override
    public void onCommitted(LogPosition position) {
      commitPosition = position;
    }

    @Override
    public void onStopped(StopReason reason, String detail) {
      throw new IllegalStateException(self + " stopped: " + reason + ": " + detail);
    }

    @Override
    public void retainLog(@Nullable LogIndex firstIndex) {}

    @Override
    public void setMembership(Membership membership) {}

    @Override
    public void onLeaderChanged(@Nullable LeaderHint leader) {}

    @Override
    public void onEvent(ReplicaEvent event) {}

    @Override
    public void onNotApplied() {}

    @Override
    public void onOutcomeUnknown() {}

    @Override
    public void onConfirmed(LogIndex readIndex) {}

    @Override
    public void onRejected() {}
  }
}
