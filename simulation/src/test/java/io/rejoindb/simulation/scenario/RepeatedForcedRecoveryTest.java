package io.rejoindb.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.consensus.status.RecoveryObstacle;
import io.rejoindb.simulation.control.Group;
import io.rejoindb.simulation.host.ReplicaProcess;
import io.rejoindb.simulation.invariant.Checkers;
import io.rejoindb.simulation.kernel.Environment;
import io.rejoindb.simulation.kernel.Trace;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Power cuts after forced recoveries that did not see each other. */
class RepeatedForcedRecoveryTest {
  private final Group group =
      Group.create(
          Environment.create(0, Trace.Output.NONE),
          new Group.Shape(3, 0),
          Scenario.SETTINGS,
          Checkers.Scope.ALL);
  private final Script script = new Script(group);

  @Test
  @ExpectedToFail(
      value = "One volume of a sibling history makes every coordinator refuse",
      withExceptions = AssertionError.class)
  void intactMajorityRecoversBesideAVolumeOfASiblingHistory() {
    script.createGroup("A");
    List<ReplicaProcess> siblings = ForcedRecoveryScenarios.createSiblingHistories(script);
    script.requireCompaction();
    script.cutPower("ABC");
    ForcedRecoveryScenarios.restartOnVolume(script, siblings.getLast());
    script.settle();

    script.restart("AB");

    assertThat(script.tryWrite()).isTrue();
  }

  @Test
  void aWatermarkOfALaterEpochStopsTheGroupUntilTheNextForcedRecovery() {
    script.createGroup("A");
    var backup = script.copyVolumes("A");
    for (int epoch = 1; epoch <= 2; epoch++) {
      script.cutPower("ABC");
      script.restart("A");
      ForcedRecoveryScenarios.forceRecoveryFromA(script);
    }
    var formerLeader = group.cluster().listServingCores().getFirst().getStatus();
    script.cutPower("ABC");
    script.startOn(backup);
    ForcedRecoveryScenarios.forceRecoveryFromA(script);
    group
        .cluster()
        .getWatermarks()
        .recordPosition(formerLeader.report().history(), formerLeader.commitPosition());
    script.requireObstacle("ABC", RecoveryObstacle.Kind.DIVERGED);
    script.settle();
    group.operator().forceRecover();
    script.requireConvergence();
    script.recordWatermark(); // As the ballot does, before the history serves.

    script.cutPower("ABC");
    script.restart("ABC");

    assertThat(script.tryWrite()).isTrue();
  }

  @Test
  void refusesAMajorityOfTheSiblingHistoryThatServedFirst() {
    script.createGroup("A");
    List<ReplicaProcess> siblings = ForcedRecoveryScenarios.createSiblingHistories(script);
    script.requireWrite();
    script.cutPower("ABC");
    script.restart("C");
    script.settle();

    rollBackTo(siblings.subList(0, 2));

    script.requireRefusal();
  }

  /** Other groups hold a watermark of each history, and the first one's logs reach their own. */
  @Test
  void refusesARollbackToAnEarlierForcedHistory() {
    script.createGroup("A");
    forceRecoveryAndRecordWatermark();
    var backups = script.copyVolumes("ABC");
    forceRecoveryAndRecordWatermark();
    script.cutPower("ABC");
    group.checkers().faultBound().tolerateExcess();

    script.startOn(backups);

    script.requireRefusal();
  }

  @Test
  void memberThatNeverJoinedAForcedHistoryDoesNotCountForItsMajority() {
    script.createGroup("A");
    script.cutPower("ABC");
    script.restart("A");
    script.startEmpty("B");
    script.settle();
    group.operator().forceRecover();
    script.requireWrite();
    script.cutPower("AB");

    script.restart("AC");
    script.settle();
    assertThat(group.operator().hasForcedHistoryLostMajority()).isFalse();

    script.startEmpty("B");
    script.requireRefusal();
    assertThat(group.operator().hasForcedHistoryLostMajority()).isTrue();
  }

  @Test
  void aForcedRecoveryWaitsForTheObservers() {
    script.createGroup("A");
    script.setObserversReachable(false);
    script.cutPower("ABC");
    script.restart("A");
    script.startEmpty("BC");
    script.settle();

    group.operator().forceRecover();

    script.requireRefusal();
    script.requireObstacle("A", RecoveryObstacle.Kind.WAITING_FOR_OBSERVERS);
    script.setObserversReachable(true);
    script.requireConvergence();
  }

  private void forceRecoveryAndRecordWatermark() {
    script.cutPower("ABC");
    script.restart("A");
    ForcedRecoveryScenarios.forceRecoveryFromA(script);
    script.recordWatermark();
  }

  private void rollBackTo(List<ReplicaProcess> exitedProcesses) {
    group.checkers().faultBound().tolerateExcess();
    exitedProcesses.forEach(exited -> ForcedRecoveryScenarios.restartOnVolume(script, exited));
  }
}
