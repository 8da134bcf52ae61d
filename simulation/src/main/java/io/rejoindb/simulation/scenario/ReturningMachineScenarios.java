package io.rejoindb.simulation.scenario;

import static io.rejoindb.simulation.kernel.EventLoop.SECOND;

import io.rejoindb.consensus.model.Report;
import io.rejoindb.simulation.host.CoreHost;
import io.rejoindb.simulation.host.ExitCause;
import io.rejoindb.simulation.host.ReplicaProcess;
import java.util.List;

/** A member is replaced under its own name on an empty volume, and its old volume starts again. */
final class ReturningMachineScenarios {
  private ReturningMachineScenarios() {}

  /** The replacement is a follower, the leader, and a witness. Each machine boots twice. */
  static void returnBesideReplacement(Script script) {
    for (String name : List.of("B", "C", "W")) {
      ReplicaProcess lost = replaceMember(script, name);
      script.transferLeadership(name.equals("C") ? "C" : "A");
      for (int bootCount = 0; bootCount < 2; bootCount++) {
        requireDismissal(script, bootMachine(script, lost), name);
      }
    }
  }

  /** The partition is shorter than the absence timeout. */
  static void returnDuringPartitionOfReplacement(Script script, boolean isAddressFileOutdated) {
    ReplicaProcess lost = replaceMember(script, "B");
    if (isAddressFileOutdated) {
      script
          .getGroup()
          .cluster()
          .getNetwork()
          .publishAddress(lost.getMember().name(), lost.getAddress());
    }
    script.partition("B");
    script.getGroup().cluster().getNetwork().resetConnections(getProcess(script, "B").getAddress());
    ReplicaProcess returned = bootMachine(script, lost);
    script.getGroup().environment().loop().runFor(SECOND);
    script.heal();
    requireDismissal(script, returned, "B");
  }

  /** The returned machine has the seat only until the replacement starts again. */
  static void returnDuringRestartOfReplacement(Script script) {
    ReplicaProcess lost = replaceMember(script, "B");
    getProcess(script, "B").crash(ExitCause.KILLED);
    ReplicaProcess returned = bootMachine(script, lost);
    script.require("the returned machine votes", () -> isProven(returned));
    script.restart("B");
    requireDismissal(script, returned, "B");
  }

  /** The scheduler starts the old volume on purpose, and kills the replacement a second later. */
  static void restartOnReplacedVolumeBeforeKill(Script script) {
    ReplicaProcess lost = replaceMember(script, "B");
    ReplicaProcess replacement = getProcess(script, "B");
    ReplicaProcess restarted = bootMachine(script, lost);
    script.getGroup().scheduler().adopt(restarted);
    script.getGroup().environment().loop().runFor(SECOND);
    replacement.crash(ExitCause.KILLED);
    requireAdmissionWithinOneSecond(script, restarted);
  }

  /** No connection is refused, since the new process takes the address at once. */
  static void restartOnReplacedVolumeAtSameAddress(Script script) {
    ReplicaProcess lost = replaceMember(script, "B");
    script.getGroup().cluster().getNetwork().resetConnections(getProcess(script, "B").getAddress());
    script.cutPower("B");
    requireAdmissionWithinOneSecond(
        script, script.getGroup().scheduler().start(lost.getMember(), lost.getVolume()));
  }

  /** The replacement is silent for good, so the old volume gets the seat once that is absent. */
  static void restartOnReplacedVolumeBesideSilentMachine(Script script) {
    ReplicaProcess lost = replaceMember(script, "B");
    ReplicaProcess replacement = getProcess(script, "B");
    script.partition("B");
    ReplicaProcess restarted = bootMachine(script, lost);
    script.getGroup().scheduler().adopt(restarted);
    script.require("the old volume votes", () -> isProven(restarted));
    replacement.crash(ExitCause.KILLED);
  }

  /** Replaces {@code name} at another address, and returns its former process. */
  private static ReplicaProcess replaceMember(Script script, String name) {
    script.activateLatestFormat();
    ReplicaProcess lost = getProcess(script, name);
    var scheduler = script.getGroup().scheduler();
    var address = scheduler.drawFreeAddress();
    script.cutPower(name);
    scheduler.start(lost.getMember(), script.getGroup().cluster().createVolume(), address);
    scheduler.publishAddress(lost.getMember());
    script.requireConvergence();
    return lost;
  }

  private static ReplicaProcess bootMachine(Script script, ReplicaProcess lost) {
    return script
        .getGroup()
        .cluster()
        .startProcess(lost.getMember(), lost.getVolume(), lost.getAddress());
  }

  private static void requireDismissal(Script script, ReplicaProcess returned, String name) {
    script.require("the returned process exits", () -> !returned.isRunning());
    script.require("the replacement votes", () -> isProven(getProcess(script, name)));
  }

  private static void requireAdmissionWithinOneSecond(Script script, ReplicaProcess process) {
    script.check(
        "the old volume votes within 1 s",
        script.getGroup().environment().loop().runUntil(() -> isProven(process), SECOND));
  }

  private static ReplicaProcess getProcess(Script script, String name) {
    return script.listProcesses(name).getFirst();
  }

  private static boolean isProven(ReplicaProcess process) {
    CoreHost core = process.getCore();
    return process.isRunning() && core != null && core.getStatus().report().has(Report.Flag.PROVEN);
  }
}
