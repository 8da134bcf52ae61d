package io.rejoindb.server.warmup;

import static java.util.Objects.requireNonNull;

import io.netty.channel.EventLoop;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.Replica;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.BootstrapPlan;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.MemberKind;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Membership;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.model.ProcessId;
import io.rejoindb.consensus.model.ReplicaIdentity;
import io.rejoindb.consensus.model.Role;
import io.rejoindb.consensus.model.Seat;
import io.rejoindb.consensus.model.VolumeUse;
import io.rejoindb.consensus.model.Watermark;
import io.rejoindb.consensus.port.ProposalCallback;
import io.rejoindb.consensus.port.ReadCallback;
import io.rejoindb.consensus.port.ServingSession;
import io.rejoindb.records.RecordOptions;
import io.rejoindb.records.RecordService;
import io.rejoindb.records.serving.ServingPort;
import io.rejoindb.server.frontend.LocalReplica;
import io.rejoindb.server.transport.NettyTaskLoop;
import io.rejoindb.storage.StateStore;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A group of three and a witness on one event loop, with one record service that serves for
 * whichever core leads. It has no file and no socket, and shares no object with the real replica.
 */
final class MemoryGroup implements ServingPort, LocalReplica {
  static final ClusterLayout LAYOUT = new ClusterLayout("warm-up", 1, 3, 1);
  static final Address ADDRESS = new Address("warm-up.invalid", 1);

  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  final RecordService records;

  private final EventLoop eventLoop;
  private final Consumer<Throwable> failureHandler;
  private final StateStore store;
  private final RandomGenerator random = new SplittableRandom(0);
  private final Map<MemberName, MemoryCore> cores = new LinkedHashMap<>();
  private final List<Runnable> sessionListeners = new CopyOnWriteArrayList<>();

  private volatile @Nullable MemoryCore leader;
  private volatile @Nullable ServingSession session;

  // Confined to the event loop. Time counts ticks, so that a starved thread causes no election.
  private long timeNanos;
  private boolean isStopped;

  MemoryGroup(EventLoop eventLoop, Consumer<Throwable> failureHandler) throws IOException {
    this.eventLoop = eventLoop;
    this.failureHandler = failureHandler;
    records =
        new RecordService(
            RecordOptions.createDefault(), this, new NettyTaskLoop(eventLoop), failureHandler);
    store = records.openStoreInMemory();
  }

  /** Bootstraps the group. It serves after a few ticks. */
  void start() {
    submitTask(() -> {
      LAYOUT.getAllProcesses().forEach(this::createCore);
      Membership membership =
          new Membership(cores.values().stream().map(MemoryGroup::createSeat).toList());
      BootstrapPlan plan = new BootstrapPlan(HistoryId.draw(random), membership);
      cores.values().forEach(core -> core.submitEvent(replica -> startCore(core, replica, plan)));
      runTick();
    });
  }

  @Override
  public @Nullable ServingSession findSession() {
    return session;
  }

  @Override
  public void addSessionListener(Runnable listener) {
    sessionListeners.add(listener);
  }

  @Override
  public CompletableFuture<Optional<Watermark>> fetchWatermark() {
    return CompletableFuture.completedFuture(Optional.empty());
  }

  @Override
  public String describeState() {
    return "waits for an election";
  }

  /** Makes the latest leader announce its shutdown, hand over, and lose its vote. */
  void shutDownLeader() {
    requireNonNull(leader).submitEvent(Replica::beginShutdown);
  }

  /** Stops the cores and frees the store. It blocks, so it is not called on the event loop. */
  void close() throws IOException {
    eventLoop.submit(() -> isStopped = true).syncUninterruptibly();
    store.close();
  }

  @Override
  public void propose(ServingSession callerSession, byte[] payload, ProposalCallback callback) {
    requireNonNull(leader).submitEvent(core -> core.propose(callerSession, payload, callback));
  }

  @Override
  public void confirmRead(ServingSession callerSession, ReadCallback callback) {
    requireNonNull(leader).submitEvent(core -> core.confirmRead(callerSession, callback));
  }

  void submitTask(Runnable task) {
    eventLoop.execute(() -> {
      try {
        if (!isStopped) {
          task.run();
        }
      } catch (RuntimeException failure) {
        isStopped = true;
        failureHandler.accept(failure);
      }
    });
  }

  long getTimeNanos() {
    return timeNanos;
  }

  MemoryCore getCore(MemberName name) {
    return requireNonNull(cores.get(name));
  }

  void onServingStarted(MemoryCore core, ServingSession started) {
    leader = core;
    records.startServing(started);
    session = started;
    sessionListeners.forEach(Runnable::run);
  }

  void onServingStopped() {
    session = null;
    records.stopServing();
    sessionListeners.forEach(Runnable::run);
  }

  private void createCore(MemberName name) {
    ReplicaIdentity identity =
        new ReplicaIdentity(
            new GroupId(0),
            new Peer(name, ProcessId.draw(random)),
            LAYOUT.isWitness(name) ? MemberKind.WITNESS : MemberKind.DATA,
            VolumeUse.OWN,
            ADDRESS);
    cores.put(name, new MemoryCore(this, identity, store, random));
  }

  private static Seat createSeat(MemoryCore core) {
    Seat seat = Seat.createAbsent(core.identity.self().name(), core.identity.kind());
    return seat.isWitness() ? seat : seat.admit(Role.VOTER, core.generation, ADDRESS);
  }

  private void startCore(MemoryCore core, Replica replica, BootstrapPlan plan) {
    if (core.identity.kind() == MemberKind.DATA) {
      replica.installPlan(plan);
      replica.activatePlan(plan.historyId());
    }
    for (MemoryCore other : cores.values()) {
      if (!other.equals(core)) {
        replica.onPeerConnected(other.identity.self());
      }
    }
  }

  private void runTick() {
    timeNanos += TICK_NANOS;
    cores.values().forEach(core -> core.submitEvent(_ -> {}));
    eventLoop.schedule(() -> submitTask(this::runTick), TICK_NANOS, TimeUnit.NANOSECONDS);
  }
}
