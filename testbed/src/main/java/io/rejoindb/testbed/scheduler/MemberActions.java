package io.rejoindb.testbed.scheduler;

import static io.rejoindb.testbed.cluster.LocalCluster.TIMEOUT;

import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.testbed.cluster.LocalCluster;
import io.rejoindb.testbed.cluster.ServerProcess;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** The logged steps that faults are made of, for those members of one fault that run here. */
final class MemberActions {
  final List<MemberName> localMembers;
  final List<ServerProcess> affectedProcesses = new ArrayList<>();

  private final LocalCluster cluster;
  private final List<MemberName> members;
  private final Consumer<String> actionLog;

  MemberActions(LocalCluster cluster, List<MemberName> members, Consumer<String> actionLog) {
    this.cluster = cluster;
    this.members = members;
    this.actionLog = actionLog;
    this.localMembers = members.stream().filter(cluster::isLocal).toList();
  }

  /** Attaches {@code newVolumes}, and returns the volumes that their members had. */
  Map<MemberName, Path> attachVolumes(Map<MemberName, Path> newVolumes) throws IOException {
    Map<MemberName, Path> previousVolumes = new LinkedHashMap<>();
    for (Map.Entry<MemberName, Path> entry : newVolumes.entrySet()) {
      actionLog.accept("attach " + entry.getValue().getFileName() + " to " + entry.getKey());
      previousVolumes.put(
          entry.getKey(), cluster.getVolumes().attachVolume(entry.getKey(), entry.getValue()));
    }
    return previousVolumes;
  }

  Path copyVolume(MemberName member) throws IOException, InterruptedException {
    Path copy = cluster.getVolumes().copyVolume(cluster.getProcess(member));
    actionLog.accept("copy the volume of " + member + " to " + copy.getFileName());
    return copy;
  }

  void publishAddresses() throws IOException {
    members.forEach(name ->
        actionLog.accept("publish " + name + " " + cluster.getAddresses().getAddress(name)));
    cluster.getAddresses().publishAddresses(members);
  }

  void killMembers() {
    localMembers.forEach(member -> actionLog.accept("kill " + member));
    cluster.kill(localMembers);
  }

  void startMembers() throws IOException, InterruptedException {
    for (MemberName member : localMembers) {
      ServerProcess process = cluster.start(member);
      affectedProcesses.add(process);
      actionLog.accept("start " + process + " at " + process.getAddress());
    }
  }

  void pause(ServerProcess process) throws InterruptedException {
    actionLog.accept("pause " + process);
    process.pause();
  }

  void resume(ServerProcess process) {
    actionLog.accept("resume " + process);
    process.resume();
  }

  void waitUntilProven() throws IOException {
    waitForEvent("PROVEN");
  }

  void waitForEvent(String kind) throws IOException {
    for (MemberName member : localMembers) {
      cluster.getProcess(member).waitForEvent(kind, TIMEOUT);
    }
  }
}
