package io.rejoindb.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.consensus.status.RecoveryObstacle;
import io.rejoindb.consensus.status.ReplicaEvent;
import io.rejoindb.simulation.control.Group;
import io.rejoindb.simulation.host.Member;
import io.rejoindb.simulation.host.ReplicaProcess;
import io.rejoindb.simulation.host.SimulatedVolume;
import io.rejoindb.simulation.invariant.Checkers;
import io.rejoindb.simulation.kernel.Environment;
import io.rejoindb.simulation.kernel.EventLoop;
import io.rejoindb.simulation.kernel.Trace;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A recovery beyond the fault bound has lost writes, and the volume that holds them returns. */
class DivergedVolumeTest {
  private final Script script =
      new Script(
          Group.create(
              Environment.create(0, Trace.Output.NONE),
              new Group.Shape(3, 0),
              Scenario.SETTINGS,
              Checkers.Scope.NONE));

  /**
   * The leader compacts its log beyond the end of A's, so that no entry can be compared. A lost
   * recovery has the same position as the one that replaces it.
   */
  @ParameterizedTest(name = "{0} lost recoveries, {1} later ones")
  @CsvSource({"0, 0", "1, 0", "0, 12", "1, 12", "12, 24"})
  void snapshotDoesNotReplaceCommittedEntriesThatItLacks(
      int lostRecoveryCount, int laterRecoveryCount) {
    var intactVolume = loseWritesOfA(lostRecoveryCount);
    for (int i = 0; i < laterRecoveryCount; i++) {
      script.restartAndRecover("ABC");
      script.requireCompaction();
    }

    requireStopWithoutSnapshot(intactVolume);
  }

  @Test
  void aStoreWithCommittedEntriesThatTheLeaderLacksIsNotDeletedForSpace() {
    var intactVolume = loseWritesOfA(0);
    intactVolume.values().forEach(volume -> volume.limitCapacity(1.5, Scenario.SETTINGS.storage()));

    requireStopWithoutSnapshot(intactVolume);
  }

  private Map<Member, SimulatedVolume> loseWritesOfA(int lostRecoveryCount) {
    script.createGroup("A");
    script.getGroup().checkers().faultBound().tolerateExcess();
    var backups = script.copyVolumes("BC");
    for (int i = 0; i < lostRecoveryCount; i++) {
      script.restartAndRecover("ABC");
    }
    script.requireCompaction();
    script.cutPower("ABC");
    var intactVolume = script.getVolumes("A");
    script.startOn(backups);
    script.startEmpty("A");
    script.declareAwaitedVolumesLost();
    for (int i = 0; i < 4; i++) {
      script.requireCompaction();
    }
    return intactVolume;
  }

  private void requireStopWithoutSnapshot(Map<Member, SimulatedVolume> intactVolume) {
    script.cutPower("A");
    long installCount = script.countEvents(ReplicaEvent.Kind.SNAPSHOT_INSTALLED);

    script.startOn(intactVolume);

    script.requireObstacle("ABC", RecoveryObstacle.Kind.DIVERGED);
    script.requireRefusal();
    assertThat(script.countEvents(ReplicaEvent.Kind.SNAPSHOT_INSTALLED)).isEqualTo(installCount);
    assertThat(script.countEvents(ReplicaEvent.Kind.STORE_DISCARDED)).isZero();
  }

  /** A keeps running, and has not applied the committed entries that the snapshot lacks. */
  @Test
  void snapshotDoesNotReplaceCommittedEntriesThatAwaitTheStore() {
    script.createGroup("B");
    script.getGroup().checkers().faultBound().tolerateExcess();
    ReplicaProcess slowMember = script.listProcesses("A").getFirst();
    var backups = script.copyVolumes("BC");
    slowMember.setApplyDelay(3_600 * EventLoop.SECOND);
    script.requireCompaction();
    script.partition("A");
    script.cutPower("BC");
    script.startOn(backups);
    script.requireWaitUntilDeclaredLost("A");
    for (int i = 0; i < 4; i++) {
      script.requireCompaction();
    }

    script.heal();

    script.requireObstacle("ABC", RecoveryObstacle.Kind.DIVERGED);
    assertThat(script.countEvents(ReplicaEvent.Kind.SNAPSHOT_INSTALLED)).isZero();
  }
}
