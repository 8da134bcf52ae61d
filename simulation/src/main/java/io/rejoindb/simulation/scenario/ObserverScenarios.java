package io.rejoindb.simulation.scenario;

import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.status.RecoveryObstacle;
import io.rejoindb.consensus.status.ReplicaEvent;
import io.rejoindb.simulation.host.ClientRequest;
import io.rejoindb.simulation.host.Member;
import io.rejoindb.simulation.host.SimulatedVolume;
import java.util.Map;
import java.util.stream.Stream;

/** Traces in which only observers or witnesses know that every holder of a write is rolled back. */
final class ObserverScenarios {
  private ObserverScenarios() {}

  /** Intact volumes wait for the observers, and recover as soon as those answer. */
  static void recoverBeforeOtherGroups(Script script) {
    script.setObserversReachable(false);
    script.cutPower("ABC");
    script.restart("ABC");
    script.requireRefusal();
    script.requireObstacleOnAnyMember(RecoveryObstacle.Kind.WAITING_FOR_OBSERVERS);
    script.setObserversReachable(true);
    script.requireWrite();
  }

  /** Every volume is an old copy, and the observers start long after the group. */
  static void restoreAllVolumesBeforeObservers(Script script) {
    var copies = script.copyVolumes("ABC");
    script.requireWrite();
    script.recordWatermark();
    var originals = script.getVolumes("ABC");
    script.setObserversReachable(false);
    script.cutPower("ABC");
    script.getGroup().checkers().faultBound().tolerateExcess();
    script.startOn(copies);
    script.tryWrite();
    script.setObserversReachable(true);
    requireRefusalUntilOriginalsReturn(script, originals);
  }

  /** A sync waits for the observers. Every volume is rolled back as soon as it has completed. */
  static void restoreAllVolumesAfterSync(Script script) {
    var copies = script.copyVolumes("ABC");
    script.requireWrite();
    script.setObserversReachable(false);
    ClientRequest sync = script.submitObserverSync();
    script.settle();
    script.setObserversReachable(true);
    script.require(
        "the sync completes", () -> sync.getOutcome() == ClientRequest.Outcome.READ_CONFIRMED);
    var originals = script.getVolumes("ABC");
    script.cutPower("ABC");
    script.getGroup().checkers().faultBound().tolerateExcess();
    script.startOn(copies);
    script.tryWrite();
    requireRefusalUntilOriginalsReturn(script, originals);
  }

  /**
   * A write is on A, B, C and both witnesses. The three are rolled back, and one witness starts
   * late.
   */
  static void rollBackThreeHoldersBeforeTwoWitnesses(Script script) {
    var copies = script.copyVolumes("ABC");
    script.partition("DE");
    script.requireWrite();
    var originals = script.getVolumes("ABC");
    script.cutPower("ABCDEWX");
    script.heal();
    script.getGroup().checkers().faultBound().tolerateExcess();
    script.startOn(copies);
    script.restart("DE");
    script.tryWrite();
    script.restart("W");
    requireRefusalUntilOriginalsReturn(script, originals);
  }

  /** Every volume is from before the cluster grew, and only C's machine lists the observers. */
  static void restoreAllVolumesWithOutdatedLayouts(Script script) {
    var copies = script.copyVolumes("ABC");
    script.requireWrite();
    script.recordWatermark();
    var originals = script.getVolumes("ABC");
    script.cutPower("ABC");
    removeGroupChanges(script, "A", "B");
    script.getGroup().checkers().faultBound().tolerateExcess();
    script.startOn(copies);
    script.tryWrite();
    requireRefusalUntilOriginalsReturn(script, originals);
  }

  /** Only C's machine lists the observers, and its log is the shortest. */
  static void recoverWithOutdatedLayouts(Script script) {
    script.dropEntriesTo("C");
    script.requireWrite();
    script.cutPower("ABC");
    script.heal();
    removeGroupChanges(script, "A", "B");
    script.restart("ABC");
    script.requireWrite();
  }

  /** Copies of all volumes reach the observers, but not the originals, which have been idle. */
  static void startCopiesBesideIdleGroup(Script script) {
    script.getGroup().cluster().getWatermarks().connectLeaders();
    script.getGroup().checkers().faultBound().tolerateExcess();
    var originals = script.listProcesses("ABC");
    var copies = script.copyVolumes("ABC");
    script.partition(originals);
    script.startOn(copies);
    script.waitForEvents(ReplicaEvent.Kind.RECOVERY_MEMBERSHIP_APPENDED, 1);
    script.tryWrite();
    script.requireObstacleOnAnyMember(RecoveryObstacle.Kind.SERVING_ELSEWHERE);
    script.heal();
  }

  private static void removeGroupChanges(Script script, String... names) {
    Stream.of(names).map(MemberName::new).forEach(script.getGroup().cluster()::removeGroupChanges);
  }

  private static void requireRefusalUntilOriginalsReturn(
      Script script, Map<Member, SimulatedVolume> originals) {
    script.requireRefusal();
    script.requireObstacleOnAnyMember(RecoveryObstacle.Kind.BEHIND_WATERMARK);
    script.cutPower("ABC");
    script.startOn(originals);
    script.requireWrite();
  }
}
