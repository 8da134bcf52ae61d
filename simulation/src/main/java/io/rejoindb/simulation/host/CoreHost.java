package io.rejoindb.simulation.host;

import static java.util.Objects.requireNonNull;

import io.rejoindb.consensus.Replica;
import io.rejoindb.consensus.codec.MessageCodec;
import io.rejoindb.consensus.codec.PeerProtocol;
import io.rejoindb.consensus.message.Envelope;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.AgreedTime;
import io.rejoindb.consensus.model.ClockAgreement;
import io.rejoindb.consensus.model.DurableState;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.LeaderHint;
import io.rejoindb.consensus.model.LogSummary;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Membership;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.model.ReplicaIdentity;
import io.rejoindb.consensus.model.Watermark;
import io.rejoindb.consensus.port.Network;
import io.rejoindb.consensus.port.OutsideWatermarks;
import io.rejoindb.consensus.port.Ports;
import io.rejoindb.consensus.port.ReplicaListener;
import io.rejoindb.consensus.port.ServingSession;
import io.rejoindb.consensus.port.StandbyHint;
import io.rejoindb.consensus.port.StopReason;
import io.rejoindb.consensus.status.ReplicaEvent;
import io.rejoindb.consensus.status.ReplicaStatus;
import io.rejoindb.simulation.kernel.Environment;
import io.rejoindb.simulation.kernel.SeededRandom;
import io.rejoindb.simulation.network.Endpoint;
import io.rejoindb.simulation.network.Receiver;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Drives one {@link Replica} in passes, and connects its ports to the simulation. */
public final class CoreHost implements Receiver, Network, ReplicaListener, OutsideWatermarks {
  private static final long NOT_SCHEDULED = Long.MAX_VALUE;

  private final Cluster cluster;
  private final Environment environment;
  private final ReplicaProcess process;
  private final ReplicaIdentity identity;
  private final SeededRandom random;
  private final Endpoint endpoint;
  private final SimulatedStorage storage;
  private final SimulatedVolume.Lineage openedLineage;
  private List<Consumer<Replica>> pendingEvents = new ArrayList<>();
  private @Nullable Replica replica;
  private @Nullable LeaderHint leader;
  private @Nullable ServingSession session;
  private boolean lacksObservers;
  private @Nullable StandbyHint standby;
  private @Nullable Membership latestMembership;
  private @Nullable ClockAgreement clockAgreement;

  /** The format of the write executor's last entry in this session. */
  GroupFormat proposedFormat = GroupFormat.INITIAL;

  private long deadline;
  private long timerTime = NOT_SCHEDULED;
  private boolean passScheduled;
  private boolean inPass;
  private boolean closed;

  CoreHost(Cluster cluster, ReplicaProcess process, ReplicaIdentity identity, VolumeAccess access) {
    this.cluster = cluster;
    this.environment = cluster.getEnvironment();
    this.process = process;
    this.identity = identity;
    this.random = environment.random().fork();
    this.endpoint = cluster.getNetwork().openEndpoint(identity.self(), identity.address(), this);
    this.storage = new SimulatedStorage(cluster, this, access);
    this.openedLineage = process.getVolume().getLineage();
  }

  /** Returns the data that this core started on. Its process may have set that aside since. */
  public SimulatedVolume.Lineage getOpenedLineage() {
    return openedLineage;
  }

  void start() {
    cluster.notifyObservers(observer -> observer.onCoreStarted(this));
    storage.reportOpened();
    DurableState state = storage.getDurableState();
    LogSummary log = storage.getAccess().getLogSummary();
    Ports ports =
        new Ports(
            this,
            storage,
            this,
            () -> cluster.listAddedMembers(process.getMember().name()),
            cluster::countLeadersAt,
            this,
            random.fork(),
            process.getClocks());
    replica =
        new Replica(
            identity, state, log, cluster.getSettings().timing(), ports, process.readClock());
    runPass();
  }

  void close(boolean resetConnections) {
    if (!closed) {
      closed = true;
      onServingStopped();
      endpoint.close(resetConnections);
      storage.cancelTransfer();
    }
  }

  public ReplicaProcess getProcess() {
    return process;
  }

  public ReplicaIdentity getIdentity() {
    return identity;
  }

  public SimulatedStorage getStorage() {
    return storage;
  }

  /** Returns the session under which the core serves, or null. */
  public @Nullable ServingSession getSession() {
    return session;
  }

  /** Returns the time that requests use, or null while they must wait for it. */
  public @Nullable AgreedTime findAgreedTime() {
    return clockAgreement == null
        ? null
        : clockAgreement.findTime(process.readClock(), process.getClocks().readWallMicros());
  }

  public @Nullable StandbyHint getStandby() {
    return standby;
  }

  public @Nullable Membership getMembership() {
    return latestMembership;
  }

  public @Nullable LeaderHint getLeader() {
    return leader;
  }

  /** Makes the later direct writes of this session raise the group to {@code format}. */
  public void proposeFormat(GroupFormat format) {
    proposedFormat = format;
  }

  public ReplicaStatus getStatus() {
    return requireNonNull(replica).getStatus();
  }

  public void recordDecision(Supplier<String> text) {
    environment.trace().recordDecision(this, text);
  }

  public boolean isClosed() {
    return closed;
  }

  @Override
  public boolean isPaused() {
    return process.isPaused();
  }

  @Override
  public void deliver(Consumer<Replica> event) {
    if (closed) {
      return;
    }
    pendingEvents.add(event);
    if (passScheduled) {
      return;
    }
    if (inPass || isPaused() || random.drawChance(cluster.getSettings().batchingProbability())) {
      passScheduled = true;
      process.schedule(random.nextLong(HostSettings.MAX_BATCHING_DELAY), this::runScheduledPass);
    } else {
      runPass();
    }
  }

  @Override
  public void deliverMessage(Peer sender, Envelope envelope) {
    deliver(core -> {
      for (PassObserver observer : cluster.getPassObservers()) {
        observer.onMessageReceived(this, sender, envelope);
      }
      core.onMessage(sender, envelope);
    });
  }

  private void runScheduledPass() {
    passScheduled = false;
    runPass();
  }

  /** Runs a pass with the pending events, if any, and sets the timer for the next one. */
  void runPass() {
    if (closed) {
      return;
    }
    Replica core = requireNonNull(replica);
    List<Consumer<Replica>> events = pendingEvents;
    pendingEvents = new ArrayList<>(2);
    inPass = true;
    reportAgreedTime();
    core.setTime(process.readClock());
    for (Consumer<Replica> event : events) {
      event.accept(core);
    }
    core.setCpuWaitRatio(process.getCpuWaitRatio());
    deadline = core.flush();
    reportAgreedTime();
    inPass = false;
    setTimer();
  }

  /** Requests read the time on other threads, so also before the core has noticed a stall. */
  private void reportAgreedTime() {
    AgreedTime time = session == null ? null : findAgreedTime();
    if (time != null) {
      for (PassObserver observer : cluster.getPassObservers()) {
        observer.onTimeRead(this, time);
      }
    }
  }

  /** A timer is never cancelled: one that fires before the current deadline only sets another. */
  private void setTimer() {
    long delay = Math.clamp(deadline - process.readClock(), 0, HostSettings.MAX_TIMER_DELAY);
    long time = environment.loop().getTime() + delay;
    if (time < timerTime) {
      timerTime = time;
      process.schedule(delay, () -> onTimer(time));
    }
  }

  private void onTimer(long time) {
    if (time != timerTime || closed) {
      return;
    }
    timerTime = NOT_SCHEDULED;
    if (deadline - process.readClock() <= 0) {
      runPass();
    } else {
      setTimer();
    }
  }

  @Override
  public void send(Peer peer, Envelope envelope) {
    environment.trace().recordMessage(this, () -> MessageFormatter.format(cluster, peer, envelope));
    for (PassObserver observer : cluster.getPassObservers()) {
      observer.onMessageSent(this, peer, envelope);
    }
    endpoint.send(peer, cluster.getSettings().encodesMessages() ? reencode(envelope) : envelope);
  }

  private static Envelope reencode(Envelope envelope) {
    ByteBuffer buffer =
        ByteBuffer.allocate(MessageCodec.getEncodedSize(envelope, PeerProtocol.LATEST));
    MessageCodec.encode(envelope, PeerProtocol.LATEST, buffer);
    return MessageCodec.decode(buffer.flip());
  }

  @Override
  public double takeLossRate(Peer peer) {
    return cluster.getNetwork().getLinks().getLossRate(identity.address());
  }

  @Override
  public Optional<Address> findListedAddress(MemberName name) {
    return Optional.ofNullable(cluster.getNetwork().getPublishedAddresses().get(name));
  }

  @Override
  public void setMembership(Membership membership) {
    endpoint.setMembership(membership);
    latestMembership = membership;
    cluster.notifyObservers(observer -> observer.onViewChanged(this));
  }

  @Override
  public void fetchWatermarks(Duration timeout, Consumer<Answers> onFetched) {
    if (cluster.getWatermarks().isMinoritySilent()) {
      process.schedule(
          timeout.toNanos() - HostSettings.MAX_BATCHING_DELAY,
          () -> fetchFromQuorum(Duration.ZERO, onFetched));
    } else {
      fetchFromQuorum(timeout, onFetched);
    }
  }

  @Override
  public void fetchFromQuorum(Duration timeout, Consumer<Answers> onFetched) {
    askObservers(timeout, cluster.getWatermarks()::answerFetch, onFetched);
  }

  @Override
  public void syncWatermark(Watermark watermark, Duration timeout, Consumer<Answers> onSynced) {
    askObservers(timeout, () -> cluster.getWatermarks().answerSync(watermark), onSynced);
  }

  @Override
  public List<Watermark> listKnownWatermarks() {
    return getGroupIdLimit() == 1 ? List.of() : cluster.getWatermarks().listReportedWatermarks();
  }

  @Override
  public int getGroupIdLimit() {
    return cluster.isConfiguredAsSingleGroup(process.getMember().name()) ? 1 : 2;
  }

  @Override
  public void recordGroupIdLimit(int limit) {
    lacksObservers |= limit > getGroupIdLimit();
  }

  @Override
  public boolean lacksObservers() {
    return lacksObservers;
  }

  private void askObservers(
      Duration timeout, Supplier<Answers> request, Consumer<Answers> callback) {
    double timeoutProbability = cluster.getSettings().watermarkTimeoutProbability();
    Answers answers;
    if (getGroupIdLimit() == 1) {
      answers = lacksObservers ? WatermarkRegistry.NO_QUORUM : Answers.NONE;
    } else {
      answers = random.drawChance(timeoutProbability) ? WatermarkRegistry.NO_QUORUM : request.get();
    }
    long delay =
        answers.hasQuorum() ? random.nextLong(HostSettings.MAX_BATCHING_DELAY) : timeout.toNanos();
    process.schedule(delay, () -> deliver(_ -> callback.accept(answers)));
  }

  @Override
  public void onServingStarted(ServingSession newSession) {
    session = newSession;
    proposedFormat = GroupFormat.INITIAL;
    if (cluster.skipsBallots() && newSession.history().epoch() > 0) {
      deliver(core -> core.confirmHistory(newSession.history()));
    }
    recordDecision(() -> "serves in term " + newSession.term());
    cluster.notifyObservers(observer -> observer.onServingStarted(this, newSession));
  }

  @Override
  public void onServingStopped() {
    session = null;
    cluster.notifyObservers(observer -> observer.onServingStopped(this));
  }

  @Override
  public void onLeaderChanged(@Nullable LeaderHint newLeader) {
    leader = newLeader;
    cluster.notifyObservers(observer -> observer.onLeaderChanged(this));
  }

  @Override
  public void onStandbyChanged(@Nullable StandbyHint newStandby) {
    standby = newStandby;
    cluster.notifyObservers(observer -> observer.onViewChanged(this));
    if (session != null) {
      recordDecision(() -> "names the standby " + newStandby);
    }
  }

  @Override
  public void onClockAgreementChanged(@Nullable ClockAgreement agreement) {
    clockAgreement = agreement;
  }

  @Override
  public void onEvent(ReplicaEvent event) {
    environment.counters().increment(event.kind());
    recordDecision(() -> event.kind() + " " + event.member() + ": " + event.detail());
    cluster.notifyObservers(observer -> observer.onReplicaEvent(this, event));
  }

  @Override
  public void onStopped(StopReason reason, String detail) {
    recordDecision(() -> "core stops, " + reason + ": " + detail);
    if (reason == StopReason.HISTORY_REPLACED) {
      cluster.notifyObservers(observer -> observer.onHistoryReplaced(this));
    }
    process.schedule(0, () -> process.onCoreStopped(this, reason));
  }

  @Override
  public String toString() {
    return switch (identity.volumeUse()) {
      case OWN -> process.toString();
      case REFUSED -> process + "!";
      case DONOR -> process + ">" + identity.self().name();
    };
  }
}
