package io.rejoindb.simulation.client;

import static io.rejoindb.simulation.kernel.EventLoop.MICROSECOND;
import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;

import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.port.ServingSession;
import io.rejoindb.simulation.history.HistoryChecker;
import io.rejoindb.simulation.host.ClientRequest;
import io.rejoindb.simulation.host.Cluster;
import io.rejoindb.simulation.host.CoreHost;
import io.rejoindb.simulation.host.ExitCause;
import io.rejoindb.simulation.host.Member;
import io.rejoindb.simulation.host.Observer;
import io.rejoindb.simulation.host.ReplicaProcess;
import io.rejoindb.simulation.kernel.EventLoop;
import io.rejoindb.simulation.kernel.SeededRandom;
import io.rejoindb.simulation.serving.ServingHost;
import io.rejoindb.simulation.serving.ServingHosts;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Clients that send bursts of pipelines to every session from its start to just after its end, so
 * deposed leaders and zombies get as many requests as the true leader.
 */
public final class Workload implements Observer {
  private static final int MAX_PENDING_OPERATION_COUNT = 60;
  private static final long REDUCED_BURST_INTERVAL = 100 * MILLISECOND;

  final Cluster cluster;
  private final EventLoop loop;
  private final SeededRandom random;
  private final ClusterLoad load;
  private final WorkloadPlan plan;
  private final HistoryChecker checker;
  private final ServingHosts hosts;
  private final OperationGenerator generator;
  private final Map<ReplicaProcess, List<ClientConnection>> connectionsByProcess =
      new LinkedHashMap<>();

  private GroupFormat format;
  private int connectionCount;

  private boolean isStopped;

  Workload(Cluster cluster, GroupId group, ClusterLoad load) {
    this.cluster = cluster;
    this.load = load;
    plan = load.plan;
    loop = cluster.getEnvironment().loop();
    random = load.random;
    checker = new HistoryChecker(cluster, group, load.history);
    hosts = new ServingHosts(cluster, group, load.links, plan.serving(), checker);
    generator = load.generator;
    format = plan.initialFormat();
  }

  void attachObservers() {
    cluster.addObserver(checker);
    cluster.addObserver(hosts);
    cluster.addObserver(this);
  }

  /** Sends a few pipelines to {@code process} within the next milliseconds. */
  public void aimRequests(ReplicaProcess process) {
    for (int count = random.nextInt(plan.clientCount()); count > 0; count--) {
      loop.schedule(
          random.drawLogUniform(10 * MICROSECOND, 20 * MILLISECOND), () -> sendPipeline(process));
    }
  }

  /** Ends the load, and returns the checks of what it has left behind. */
  FinalChecks endLoad() {
    isStopped = true;
    FinalChecks checks = new FinalChecks(cluster, hosts, checker, this::openConnection);
    checks.requireReplies(listConnections());
    checks.requireFinishedUpgrade();
    return checks;
  }

  void closeConnections() {
    listConnections().forEach(ClientConnection::close);
  }

  @Override
  public void onServingStarted(CoreHost core, ServingSession session) {
    if (!core.getStorage().getRows().getFormat().isAtLeast(format)) {
      hosts.getHost(core.getProcess()).requestFormat(format);
    }
    scheduleBurst(core, session, plan.burstInterval() / 16);
  }

  /** A leader that hands over gets requests to hold and to forward. */
  @Override
  public void onServingStopped(CoreHost core) {
    for (int count = core.getStandby() == null ? 0 : 2 * plan.clientCount(); count > 0; count--) {
      loop.schedule(
          random.drawLogUniform(MILLISECOND, 200 * MILLISECOND),
          () -> sendPipeline(core.getProcess()));
    }
  }

  /** Some acknowledged positions reach the other groups, as by gossip. */
  @Override
  public void onWriteAcknowledged(CoreHost core, ClientRequest write, LogPosition position) {
    if (random.drawChance(0.2)) {
      cluster.getWatermarks().recordPosition(write.getSession().history(), position);
    } else if (random.drawChance(0.05)) {
      loop.schedule(0, cluster::recordPublishedWatermarks);
    }
  }

  @Override
  public void onProcessExited(ReplicaProcess process, ExitCause cause) {
    List<ClientConnection> connections = connectionsByProcess.remove(process);
    if (connections != null) {
      // The replies that the process has sent still arrive.
      loop.schedule(MILLISECOND, () -> connections.forEach(ClientConnection::close));
    }
  }

  private void scheduleBurst(CoreHost core, ServingSession session, long meanDelay) {
    loop.schedule(random.drawExponential(meanDelay), () -> sendBurst(core, session));
  }

  private void sendBurst(CoreHost core, ServingSession session) {
    if (isStopped) {
      return;
    }
    boolean isServing = session.equals(core.getSession());
    long spread = random.drawLogUniform(10 * MICROSECOND, 20 * MILLISECOND);
    for (int count = random.nextInt(1, plan.clientCount() + 1); count > 0; count--) {
      // Other members redirect the requests, or hold them during an election.
      List<ReplicaProcess> processes = cluster.listProcesses();
      ReplicaProcess target =
          random.drawChance(isServing ? 0.02 : 0.6) && !processes.isEmpty()
              ? random.drawElement(processes)
              : core.getProcess();
      loop.schedule(random.nextLong(spread), () -> sendPipeline(target));
    }
    if (isServing) {
      ServingHost host = hosts.getHost(core.getProcess());
      if (!format.equals(GroupFormat.LATEST) && random.drawChance(0.03)) {
        format = new GroupFormat(random.nextInt(format.number(), GroupFormat.LATEST.number()) + 1);
        loop.schedule(random.nextLong(spread), () -> host.requestFormat(format));
      }
      if (random.drawChance(0.05)) {
        host.setGroupHot(random.nextBoolean());
      }
      scheduleBurst(core, session, isLoadReduced() ? REDUCED_BURST_INTERVAL : plan.burstInterval());
    }
  }

  private void sendPipeline(ReplicaProcess process) {
    Member member = process.getMember();
    if (isStopped || !process.isRunning() || member.isWitness() || member.isOfOtherGroup()) {
      return;
    }
    List<ClientConnection> connections = listConnections(process);
    connections.removeIf(ClientConnection::isClosed);
    int index = random.nextInt(plan.clientCount());
    ClientConnection connection =
        index < connections.size() ? connections.get(index) : openConnection(process);
    if (connection.listPendingOperations().size() < MAX_PENDING_OPERATION_COUNT) {
      int length =
          isLoadReduced() ? 1 : (int) random.drawLogUniform(1, plan.maxPipelineLength() + 1L);
      load.operationCount +=
          connection
              .sendPipeline(generator.drawPipeline(length, hosts.getHost(process).getOwnership()))
              .size();
    }
    if (random.drawChance(0.02)) {
      loop.schedule(random.drawLogUniform(100 * MICROSECOND, 100 * MILLISECOND), connection::close);
    }
  }

  private boolean isLoadReduced() {
    return load.operationCount >= plan.maxOperationCount();
  }

  private ClientConnection openConnection(ReplicaProcess process) {
    String name = "c" + ++connectionCount + "@" + process;
    ClientConnection connection =
        new ClientConnection(
            name, cluster, hosts.getHost(process), checker, generator::recordResult);
    listConnections(process).add(connection);
    return connection;
  }

  private List<ClientConnection> listConnections(ReplicaProcess process) {
    return connectionsByProcess.computeIfAbsent(process, _ -> new ArrayList<>());
  }

  private List<ClientConnection> listConnections() {
    return connectionsByProcess.values().stream().flatMap(List::stream).toList();
  }
}
