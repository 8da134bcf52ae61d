package io.rejoindb.testbed.scheduler;

import static io.rejoindb.testbed.cluster.LocalCluster.TIMEOUT;

import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.platform.disk.Directories;
import io.rejoindb.testbed.cluster.Addresses;
import io.rejoindb.testbed.cluster.LocalCluster;
import io.rejoindb.testbed.cluster.ServerProcess;
import io.rejoindb.testbed.cluster.Volumes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Carries out this machine's share of one fault, and waits until the processes that it started are
 * voters. Every machine applies address and link changes; only a member's own machine touches its
 * process and volume.
 */
final class FaultInjection {
  private final LocalCluster cluster;
  private final Volumes volumes;
  private final Addresses addresses;
  private final Fault fault;
  private final boolean mayDamage;
  private final Consumer<String> actionLog;
  private final List<MemberName> localMembers;
  private final MemberActions actions;

  /** With {@code mayDamage} false, a damaging fault only makes its address changes. */
  FaultInjection(LocalCluster cluster, Fault fault, boolean mayDamage, Consumer<String> actionLog) {
    this.cluster = cluster;
    this.volumes = cluster.getVolumes();
    this.addresses = cluster.getAddresses();
    this.fault = fault;
    this.mayDamage = mayDamage;
    this.actionLog = actionLog;
    this.actions = new MemberActions(cluster, fault.members(), actionLog);
    this.localMembers = actions.localMembers;
  }

  /** Returns the processes that this fault started, and the zombies that it left. */
  List<ServerProcess> getAffectedProcesses() {
    return actions.affectedProcesses;
  }

  void run() throws IOException, InterruptedException {
    switch (fault.kind()) {
      case MOVE -> move();
      case RUNNING_ZOMBIE, PAUSED_ZOMBIE, SHARED_VOLUME -> {
        if (localMembers.isEmpty() || (fault.kind().causesDamage && !mayDamage)) {
          move();
        } else if (fault.kind() == FaultKind.SHARED_VOLUME) {
          replaceOnSharedVolume();
        } else {
          replaceOnClone(fault.kind() == FaultKind.PAUSED_ZOMBIE);
        }
      }
      case RECYCLE_ADDRESSES -> recycleAddresses();
      case CUT_LINK, ISOLATE -> cutLinks();
      default -> {
        if (!localMembers.isEmpty() && (mayDamage || !fault.kind().causesDamage)) {
          runLocalFault();
        }
      }
    }
    actions.waitUntilProven();
  }

  private void runLocalFault() throws IOException, InterruptedException {
    MemberName member = localMembers.getFirst();
    switch (fault.kind()) {
      case RESTART -> {
        actionLog.accept("stop " + member);
        int exitCode = cluster.getProcess(member).stop();
        if (exitCode != 0) {
          throw new IOException(cluster.getProcess(member) + " stopped with exit code " + exitCode);
        }
        holdFault();
        actions.startMembers();
      }
      case KILL, COLD_RESTART -> {
        actions.killMembers();
        holdFault();
        actions.startMembers();
      }
      case PAUSE -> {
        actions.pause(cluster.getProcess(member));
        holdFault();
        actions.resume(cluster.getProcess(member));
      }
      case WIPE -> restartOn(volumes.createEmptyVolume(member));
      case ROLL_BACK, STALE_VOLUME -> rollBack(member);
      case REPLACE_DIRECTORY -> replaceDirectory(member);
      default -> runOnWrongVolumes(selectWrongVolumes());
    }
  }

  private void rollBack(MemberName member) throws IOException, InterruptedException {
    Path copy = actions.copyVolume(member);
    holdFault();
    if (fault.kind() == FaultKind.STALE_VOLUME) {
      actions.killMembers();
      actions.startMembers();
      actions.waitUntilProven();
    }
    restartOn(copy);
  }

  private void replaceDirectory(MemberName member) throws IOException, InterruptedException {
    ServerProcess process = cluster.getProcess(member);
    Path movedVolume = volumes.createEmptyVolume(member);
    actionLog.accept("rename " + process.getVolume() + " to " + movedVolume);
    process.expectExit();
    Files.move(process.getVolume(), movedVolume, StandardCopyOption.ATOMIC_MOVE);
    Files.createDirectory(process.getVolume());
    expectExit(process, ServerProcess.EXIT_VOLUME_FAILED);
    Directories.deleteTree(movedVolume);
    actions.startMembers();
  }

  private Map<MemberName, Path> selectWrongVolumes() throws IOException, InterruptedException {
    Map<MemberName, Path> wrongVolumes = new LinkedHashMap<>();
    for (MemberName member : localMembers) {
      int index = fault.members().indexOf(member);
      Path volume =
          switch (fault.kind()) {
            case SWAP_ACROSS_CLUSTERS -> cluster.createForeignVolume(member);
            case ROLL_BACK_GROUP -> actions.copyVolume(member);
            case WIPE_MAJORITY ->
                index <= fault.members().size() / 2
                    ? volumes.createEmptyVolume(member)
                    : volumes.getVolume(member);
            default -> volumes.getVolume(fault.members().get(1 - index));
          };
      wrongVolumes.put(member, volume);
    }
    if (fault.kind() == FaultKind.ROLL_BACK_GROUP) {
      holdFault();
    }
    return wrongVolumes;
  }

  /** Runs the members on {@code wrongVolumes} for the fault's duration, and then on their own. */
  private void runOnWrongVolumes(Map<MemberName, Path> wrongVolumes)
      throws IOException, InterruptedException {
    actions.killMembers();
    Map<MemberName, Path> ownVolumes = actions.attachVolumes(wrongVolumes);
    actions.startMembers();
    actions.waitForEvent(fault.kind().exceedsBound() ? "GENERATION_OPENED" : "VOLUME_REFUSED");
    holdFault();
    actions.killMembers();
    for (Path volume : actions.attachVolumes(ownVolumes).values()) {
      if (!ownVolumes.containsValue(volume)) {
        Directories.deleteTree(volume);
      }
    }
    actions.startMembers();
  }

  private void replaceOnClone(boolean pausesZombie) throws IOException, InterruptedException {
    MemberName member = fault.getMember();
    ServerProcess zombie = cluster.getProcess(member);
    actions.affectedProcesses.add(zombie);
    actions.attachVolumes(Map.of(member, actions.copyVolume(member)));
    if (pausesZombie) {
      actions.pause(zombie);
    }
    startAtSpareAddress();
    if (pausesZombie) {
      actions.waitUntilProven();
      holdFault();
      actions.resume(zombie);
    }
    expectExit(zombie, ServerProcess.EXIT_SUPERSEDED);
    Directories.deleteTree(zombie.getVolume());
  }

  private void replaceOnSharedVolume() throws IOException, InterruptedException {
    ServerProcess holder = cluster.getProcess(fault.getMember());
    startAtSpareAddress();
    actions.waitForEvent("WAITING_FOR_LOCK");
    holdFault();
    actionLog.accept("kill " + holder);
    holder.kill();
  }

  private void startAtSpareAddress() throws IOException, InterruptedException {
    addresses.moveToSpareAddress(fault.getMember());
    actions.startMembers();
    actions.publishAddresses();
  }

  private void move() throws IOException, InterruptedException {
    actions.killMembers();
    addresses.moveToSpareAddress(fault.getMember());
    startAndPublishLate();
  }

  private void recycleAddresses() throws IOException, InterruptedException {
    actions.killMembers();
    addresses.exchangeAddresses(fault.members().get(0), fault.members().get(1));
    startAndPublishLate();
  }

  private void startAndPublishLate() throws IOException, InterruptedException {
    actions.startMembers();
    actions.waitForEvent("LISTENING");
    holdFault();
    actions.publishAddresses();
  }

  private void cutLinks() throws InterruptedException {
    setLinksCut(true);
    holdFault();
    setLinksCut(false);
  }

  private void setLinksCut(boolean isCut) {
    String action = isCut ? "cut" : "restore";
    Address address = addresses.getAddress(fault.getMember());
    if (fault.kind() == FaultKind.CUT_LINK) {
      actionLog.accept(action + " " + fault.getMember() + " -> " + fault.members().getLast());
      cluster.getLinks().setCut(address, addresses.getAddress(fault.members().getLast()), isCut);
    } else {
      actionLog.accept(action + " all links of " + fault.getMember());
      cluster.getLinks().setIsolated(address, isCut);
    }
  }

  private void restartOn(Path volume) throws IOException, InterruptedException {
    actions.killMembers();
    for (Path discarded : actions.attachVolumes(Map.of(fault.getMember(), volume)).values()) {
      Directories.deleteTree(discarded);
    }
    actions.startMembers();
  }

  private void holdFault() throws InterruptedException {
    Thread.sleep(fault.duration());
  }

  private static void expectExit(ServerProcess process, int expectedExitCode)
      throws IOException, InterruptedException {
    int exitCode = process.waitForExit(TIMEOUT);
    if (exitCode != expectedExitCode) {
      throw new IOException(process + " exited with " + exitCode + ", not " + expectedExitCode);
    }
  }
}
