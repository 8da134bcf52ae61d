package io.rejoindb.simulation.scenario;

import static java.util.Objects.requireNonNull;

import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.status.RecoveryObstacle;
import io.rejoindb.consensus.status.ReplicaEvent;
import io.rejoindb.simulation.control.GroupRebuilder;
import io.rejoindb.simulation.host.CoreHost;
import io.rejoindb.simulation.host.Member;
import io.rejoindb.simulation.host.SimulatedVolume;
import io.rejoindb.simulation.kernel.EventLoop;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Rebuilds of a group of three that has lost, or seems to have lost, every log. */
final class RebuildScenarios {
  private RebuildScenarios() {}

  /**
   * The lost group had reached epoch 1, which only its observers remember. Its volumes return,
   * first one beside the new ones and then all together.
   */
  static void returnOldVolumesAfterRebuild(Script script) {
    script.cutPower("ABC");
    script.restart("A");
    ForcedRecoveryScenarios.forceRecoveryFromA(script);
    script.recordWatermark();
    var oldVolumeOfC = script.copyVolumes("C");
    var oldVolumes = replaceVolumes(script, "ABC");
    rebuildGroup(script);
    script.recordWatermark();

    script.cutPower("C");
    script.startOn(oldVolumeOfC);
    script.requireConvergence();

    script.cutPower("ABC");
    script.startOn(oldVolumes);
    script.requireRefusal();
    script.getGroup().operator().forceRecover();
  }

  /** The witness keeps the lost history, of epoch 1, and no observer knows that one. */
  static void rebuildBesideWitness(Script script) {
    script.cutPower("ABC");
    script.restart("A");
    script.requireRefusal(); // Until the witness has forgotten its leader.
    ForcedRecoveryScenarios.forceRecoveryFromA(script);
    replaceVolumes(script, "ABC");
    script.requireRefusal();
    rebuildGroup(script);
  }

  /** The disk of C hangs while it has a history, but no log yet. */
  static void rebuildBesideHungCopy(Script script) {
    script.cutPower("C");
    script.startEmpty("C");
    script.listProcesses("C").getFirst().setImageDelay(60 * EventLoop.SECOND);
    script.requireEvent(ReplicaEvent.Kind.SNAPSHOT_FETCH_STARTED);
    script.settle();
    script.setDisksHung("C", true);
    script.requireEvent(ReplicaEvent.Kind.STORAGE_STALLED);
    replaceVolumes(script, "AB");
    script.requireRefusal();
    requestBaseLog(script, "A");
    script.check(
        "A creates a base log", script.countEvents(ReplicaEvent.Kind.BASE_LOG_CREATED) == 1);
    script.requireObstacle("A", RecoveryObstacle.Kind.TOO_FEW_MATCHING_VOLUMES);
    replaceVolumes(script, "C");
    script.getGroup().operator().forceRecover();
  }

  /** The operator has overlooked the volume of C, which is running. */
  static void rebuildBesideLog(Script script) {
    script.cutPower("C");
    replaceVolumes(script, "AB");
    script.restart("C");
    script.settle();
    requestBaseLog(script, "A");
    script.check(
        "A creates no base log", script.countEvents(ReplicaEvent.Kind.BASE_LOG_CREATED) == 0);
    script.getGroup().operator().forceRecover();
  }

  /** The volume of C turns up after A has its base log. The forced recovery must then use C's. */
  static void returnLogDuringRebuild(Script script) {
    History original = requireNonNull(findHistory(script, "C"));
    script.cutPower("C");
    replaceVolumes(script, "AB");
    requestBaseLog(script, "A");
    script.check("A has a base log", findHistory(script, "A") != null);

    script.restart("C");
    script.require("A gives its base log up", () -> findHistory(script, "A") == null);
    script.settle();
    script.getGroup().operator().forceRecover();
    script.requireConvergence();
    script.check(
        "the group continues from the log of C",
        requireNonNull(findHistory(script, "A")).ancestors().contains(original.id()));
  }

  /** The command is interrupted, and base logs alone never serve. */
  static void abandonRebuild(Script script) {
    replaceVolumes(script, "ABC");
    requestBaseLog(script, "A");
    script.requireRefusal();
    script.cutPower("ABC");
    script.restart("ABC");
    script.requireRefusal();
    rebuildGroup(script);
  }

  /**
   * A power cut follows the rebuild before the observers have heard of it. The intact volumes may
   * have served since, so only the operator may continue it.
   */
  static void returnAbandonedVolumes(Script script) {
    script.recordWatermark();
    replaceVolumes(script, "ABC");
    requestBaseLog(script, "A");
    script.getGroup().operator().forceRecover();
    script.requireEvent(ReplicaEvent.Kind.RECOVERY_PREPARE_STARTED);
    script.setObserversReachable(false);
    script.requireConvergence();
    script.cutPower("ABC");
    script.setObserversReachable(true);
    script.restart("ABC");

    script.requireRefusal();
    script.requireObstacleOnAnyMember(RecoveryObstacle.Kind.BEHIND_WATERMARK);
    script.getGroup().operator().forceRecover();
  }

  /** Restarts members on empty volumes, and returns their earlier ones. */
  private static Map<Member, SimulatedVolume> replaceVolumes(Script script, String names) {
    var volumes = script.getVolumes(names);
    script.cutPower(names);
    script.startEmpty(names);
    script.settle();
    return volumes;
  }

  private static void requestBaseLog(Script script, String name) {
    for (int count = 0; count < 5; count++) {
      new GroupRebuilder(script.getGroup()).requestBaseLog(getMember(script, name));
      script.settle();
    }
  }

  static void rebuildGroup(Script script) {
    requestBaseLog(script, "A");
    script.getGroup().operator().forceRecover();
    script.requireConvergence();
    script.requireWrite();
    script.settle();
  }

  private static Member getMember(Script script, String name) {
    return script.listProcesses(name).getFirst().getMember();
  }

  private static @Nullable History findHistory(Script script, String name) {
    CoreHost core = script.listProcesses(name).getFirst().getCore();
    return core == null ? null : core.getStorage().getHistory();
  }
}
