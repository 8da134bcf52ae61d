package io.rejoindb.simulation.experiment;

import static io.rejoindb.simulation.kernel.EventLoop.MICROSECOND;
import static io.rejoindb.simulation.kernel.EventLoop.SECOND;
import static java.util.Objects.requireNonNull;

import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.Timing;
import io.rejoindb.consensus.port.ServingSession;
import io.rejoindb.consensus.status.ReplicaEvent;
import io.rejoindb.simulation.host.ClientRequest;
import io.rejoindb.simulation.host.Cluster;
import io.rejoindb.simulation.host.CoreHost;
import io.rejoindb.simulation.host.Observer;
import io.rejoindb.simulation.host.ReplicaProcess;
import io.rejoindb.simulation.kernel.EventLoop;
import io.rejoindb.simulation.network.LinkQuality;
import io.rejoindb.simulation.scenario.Script;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A group of five and a witness, led by A, at a mean round trip of 2 ms and a mean sync of 1 ms.
 * Its client sends 150 writes a second, and repeats unanswered ones as soon as another leader
 * serves.
 */
final class LoadedGroup implements Observer {
  private static final long WRITE_INTERVAL = SECOND / 150;

  final Script script;
  final Cluster cluster;
  final EventLoop loop;
  private final Map<ClientRequest, Long> startTimes = new LinkedHashMap<>();
  private final List<Long> latencies = new ArrayList<>();
  private CoreHost leader;
  private ServingSession session;
  private int paddingByteCount;

  LoadedGroup(int seed) {
    this(seed, 4_270 * MICROSECOND);
  }

  LoadedGroup(int seed, long maxDiskLatency) {
    HealthyGroup healthy = HealthyGroup.create(5L * seed, 1, Timing.DEFAULT, maxDiskLatency);
    script = healthy.script();
    cluster = healthy.group().cluster();
    loop = healthy.group().environment().loop();
    if (countEvents(ReplicaEvent.Kind.RECOVERY_PREPARE_STARTED) > 0) {
      loop.runFor(30 * SECOND); // Timeouts are extended for this long.
    }
    leader = cluster.listServingCores().getFirst();
    session = requireNonNull(leader.getSession());
    cluster.getNetwork().setQuality(new LinkQuality(1_600 * MICROSECOND, 0, 0, 0, 0));
    cluster.addObserver(this);
    sendWrites();
    loop.runFor(SECOND + cluster.getEnvironment().random().nextLong(SECOND));
  }

  /** Adds {@code byteCount} bytes to every later write. */
  void setWritePadding(int byteCount) {
    paddingByteCount = byteCount;
  }

  ReplicaProcess getProcess(String name) {
    return script.listProcesses(name).getFirst();
  }

  CoreHost getCore(String name) {
    return requireNonNull(getProcess(name).getCore());
  }

  String getLeaderName() {
    return leader.getProcess().getMember().toString();
  }

  String getStandbyName() {
    return requireNonNull(leader.getStandby()).name().value();
  }

  long countEvents(ReplicaEvent.Kind kind) {
    return cluster.getEnvironment().counters().getCount(kind);
  }

  /** Runs {@code action}, and returns the number of elections that started meanwhile. */
  long countElections(Runnable action) {
    long earlierCount = countEvents(ReplicaEvent.Kind.ELECTION_STARTED);
    action.run();
    return countEvents(ReplicaEvent.Kind.ELECTION_STARTED) - earlierCount;
  }

  /** Pauses {@code names} for {@code duration}, and runs on for a second. */
  void pauseMembers(String names, long duration) {
    script.listProcesses(names).forEach(ReplicaProcess::pause);
    loop.runFor(duration);
    script.listProcesses(names).forEach(ReplicaProcess::resume);
    loop.runFor(SECOND);
  }

  /** Runs for {@code duration}, and returns the slowest write, which may be unanswered. */
  long measureMaxLatency(long duration) {
    latencies.clear();
    loop.runFor(duration);
    startTimes.values().forEach(startTime -> latencies.add(loop.getTime() - startTime));
    return Collections.max(latencies);
  }

  @Override
  public void onServingStarted(CoreHost core, ServingSession newSession) {
    if (!session.term().isAfter(newSession.term())) {
      leader = core;
      session = newSession;
      List<Long> unanswered = List.copyOf(startTimes.values());
      startTimes.clear();
      loop.schedule(0, () -> unanswered.forEach(this::submitWrite));
    }
  }

  @Override
  public void onWriteAcknowledged(CoreHost core, ClientRequest write, LogPosition position) {
    Long startTime = startTimes.remove(write);
    if (startTime != null) {
      latencies.add(loop.getTime() - startTime);
    }
  }

  private void sendWrites() {
    submitWrite(loop.getTime());
    loop.schedule(WRITE_INTERVAL, this::sendWrites);
  }

  private void submitWrite(long startTime) {
    startTimes.put(cluster.submitWrite(leader, session, paddingByteCount), startTime);
  }
}
