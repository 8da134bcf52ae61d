package io.rejoindb.testbed.bench;

import static java.util.Objects.requireNonNull;

import io.rejoindb.admin.Poller;
import io.rejoindb.admin.slots.MovePlanner;
import io.rejoindb.admin.slots.MoveRunner;
import io.rejoindb.admin.slots.PlannedMove;
import io.rejoindb.admin.slots.RebalanceGoal;
import io.rejoindb.admin.status.GroupStatus;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.leader.Leader;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.platform.disk.Directories;
import io.rejoindb.testbed.cluster.LocalCluster;
import io.rejoindb.testbed.cluster.ServerProcess;
import io.rejoindb.testbed.cluster.Volumes;
import io.rejoindb.testbed.history.Operation;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Lets scenarios control a local RejoinDB cluster. */
public final class LocalBenchCluster implements BenchCluster {
  /** Long enough for a catch-up of tens of gigabytes on a slow disk. */
  private static final Duration HEALTH_TIMEOUT = Duration.ofMinutes(30);

  private final LocalCluster cluster;
  private final Map<MemberName, Path> savedVolumes = new ConcurrentHashMap<>();

  public LocalBenchCluster(LocalCluster cluster) {
    this.cluster = cluster;
  }

  @Override
  public ClusterLayout getLayout() {
    return cluster.getLayout();
  }

  @Override
  public Collection<ProcessHandle> getProcesses() {
    return cluster.getAllProcesses().stream()
        .filter(ServerProcess::isAlive)
        .map(ServerProcess::getHandle)
        .toList();
  }

  @Override
  public void perform(Operation operation, MemberName member)
      throws IOException, InterruptedException {
    ServerProcess process = cluster.getProcess(member);
    Volumes volumes = cluster.getVolumes();
    switch (operation) {
      case START -> cluster.start(member);
      case STOP -> process.stop();
      case KILL -> process.kill();
      case PAUSE -> process.pause();
      case RESUME -> process.resume();
      case ISOLATE -> setIsolated(process, true);
      case RECONNECT -> setIsolated(process, false);
      case WIPE_VOLUME -> replaceVolume(member, volumes.createEmptyVolume(member));
      case SAVE_VOLUME ->
          savedVolumes.put(member, volumes.copyIdleVolume(member, process.getVolume()));
      case ROLL_BACK_VOLUME -> replaceVolume(member, requireNonNull(savedVolumes.remove(member)));
    }
  }

  @Override
  public Address getAddress(MemberName member) {
    return cluster.getProcess(member).getAddress();
  }

  @Override
  public Leader waitForLeader(GroupId group) {
    GroupStatus status = cluster.waitUntil(group, GroupStatus::available);
    return new Leader(requireNonNull(status.leader()), status.term());
  }

  @Override
  public void waitUntilHealthy(GroupId group) {
    cluster
        .getAdmin()
        .waitUntilRejoined(
            List.of(group),
            _ -> true,
            status -> {
              checkNoProcessCrashed();
              return status.healthy();
            },
            new Poller(HEALTH_TIMEOUT, _ -> {}));
  }

  @Override
  public void addGroups(int totalCount) throws IOException, InterruptedException {
    cluster.addGroups(totalCount);
  }

  @Override
  public int rebalanceSlots() throws InterruptedException {
    Poller poller = new Poller(HEALTH_TIMEOUT, _ -> checkNoProcessCrashed());
    List<PlannedMove> moves =
        new MovePlanner(cluster.getAdmin(), () -> poller)
            .planRebalance(RebalanceGoal.DEFAULT, ScenarioRun.SETTLE_TIME)
            .moves();
    new MoveRunner(cluster.getAdmin(), Integer.MAX_VALUE, _ -> {}).runMoves(moves, poller);
    return moves.size();
  }

  /** Throws {@link BenchException} if a process has exited by itself. */
  public void checkNoProcessCrashed() {
    for (ServerProcess process : cluster.getAllProcesses()) {
      if (process.hasCrashed()) {
        throw new BenchException(process + " exited unexpectedly");
      }
    }
  }

  private void replaceVolume(MemberName member, Path volume) throws IOException {
    Directories.deleteTree(cluster.getVolumes().attachVolume(member, volume));
  }

  private void setIsolated(ServerProcess process, boolean isIsolated) {
    cluster.getLinks().setIsolated(process.getAddress(), isIsolated);
  }
}
